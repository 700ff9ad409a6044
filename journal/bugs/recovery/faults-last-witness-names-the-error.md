# A query whose file was overwritten failed with a sick worker's `PERMISSION_DENIED`
Kind: promise. State: fixed.

**Showed.** 29 attempts on eight workers said `SNAPSHOT_GONE`. The next ran on a worker that the store had just begun to refuse, and the
query ended with its error, which is not retryable.

**Found by** the recorded check.

**Cause.** When [the remaining workers](faults-few-sound-in-large-fleet.md) had been asked, the query got the error of the last answer.

**Fix.** It gets the one that several workers had confirmed before.

**Test.** `crates/simulator/scenarios/sick-worker-answers-last.txt`
