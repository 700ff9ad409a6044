# Very rarely, a task is run again though its output is saved or still held
Kind: promise. State: open.

**Found by** the simulator.

**Showed.** In three seeds of a million. It costs only time. They are 1083604399, 1087304644 with `--writes`, and 1088700737 with `--unread-bytes 2097152 --late-readers`.

**Cause.** Not established. In the first, a successor's listing had shown the output. In the second, the task ran before any listing. In the third, a draining worker had said that it could not save it.

**Fix.** Not tried. A change to the scheduler may move these seeds without mending anything.

**Test.** `crates/simulator/tests/known_issues.rs::no_successor_runs_a_task_again_whose_output_is_saved`
