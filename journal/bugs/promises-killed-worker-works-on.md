# A query's profile and timeline show a killed worker's tasks as running for ten more seconds
Kind: promise. State: open.

**Found by** an independent test of the console.

**Showed.** A worker was killed 3 s into its task. The timeline drew the task as working until 13 s, and gave all of that as the cost of churn. The profile has the same `ended_ms`.
A task that was rebuilt in two pieces also counted as two reruns, which is how docs/api.md defines `tasks_rerun`.

**Cause.** An attempt is recorded as lost when its worker is declared dead, after `--dead-after-seconds`. `ProfileRecorder::attempt_ended` takes that moment for its end.

**Fix.** Not tried. The attempt of a dead worker should end when that worker was last heard.

**Workaround.** Subtract `--dead-after-seconds` from such an attempt.

**Test.** `tests/known_issues/test_lost_nodes.py::test_the_attempt_of_a_killed_worker_ends_with_its_worker`
