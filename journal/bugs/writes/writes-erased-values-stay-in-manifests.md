# Erased values stayed in the bounds and partitions of live manifests
Kind: promise. State: fixed.

**Found by** three independent tests.

**Showed.** After `DELETE`, `optimize` and `expire_snapshots`, a manifest still had the erased address.

**Cause.** A removed file's entry was copied with its bounds, and a rewritten manifest kept its old summary of partitions.

**Fix.** Such entries lose their bounds, summaries are computed anew, and `optimize` drops the entries that earlier snapshots have left.

**Test.** `tests/test_erasure.py::test_erased_values_are_in_no_bound_and_no_partition`
