# A query's profile and timeline showed a killed worker's tasks as running for ten more seconds
Kind: promise. State: fixed.

**Found by** an independent test of the console.

**Showed.** A worker was killed 3 s into its task. The timeline drew the task as working until 13 s, and gave all of that as the cost of churn. The profile has the same `ended_ms`.
A task that was rebuilt in two pieces also counted as two reruns, which is how docs/api.md defines `tasks_rerun`.

**Cause.** An attempt is recorded as lost when its worker is declared dead, after `--dead-after-seconds`. `ProfileRecorder::attempt_ended` took that moment for its end.

**Fix.** A lost attempt ends when its worker was last heard, in the profile and in the work that counts as wasted.

**Test.** `tests/faults/test_worker_faults.py::test_the_attempt_of_a_killed_worker_ends_with_its_worker`
