# In a fleet of more than 32, a query could fail for good if most workers could not read its tables
Kind: promise. State: fixed.

**Showed.** In the simulator, with 98 of 100 workers on the wrong role, queries failed with a final `PERMISSION_DENIED`.

**Found by** the scheduler's fixer, with the simulator.

**Cause.** A file was blamed after about 40 workers had refused it, of which 32 were drawn at random. If a part *p* of the fleet is
sick, each task missed all the sound ones with a chance of up to *p*^32: 3% at nine tenths, and 0.08% at four fifths, which a query of
a thousand tasks will notice.

**Fix.** The task then goes to all the remaining workers at once, and the file is blamed only when each has refused it. The task
itself is sent, and not a probe, so this also holds for a table that is written, and for a fault deep in a file.

**Cost.** In a fleet of more than 32, a file that is really bad costs one attempt on every worker. If one of those hangs or fails in
another way, the query ends with a retryable error after `--stall-seconds`.

**Test.** `crates/simulator/scenarios/few-sound-in-large-fleet.txt`, `crates/simulator/scenarios/few-can-write-in-large-fleet.txt`
