# A stage of few tasks never finished reading a scan that had outlived its workers
Kind: hang. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** A scan of 2,980 tasks lost nothing under steady notices. None of its 20 readers then finished, on a sound store of 500 requests a second.

**Cause.** Saved outputs were restored only for 64 readers or more. Fewer made two requests each for every output, which took longer than a worker lived.

**Fix.** Outputs are also [restored](../../bounded-recovery.md) if each reader has many to read and they are small, or if a reader has twice gone with its worker.

**Test.** `tests/faults/test_strained_store.py`, `crates/simulator/scenarios/few-readers-of-a-long-scan.txt`, `crates/simulator/scenarios/few-readers-of-large-outputs.txt`
