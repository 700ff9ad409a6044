# A worker whose disk is full keeps a bad file from being blamed
Kind: promise. State: open.

**Found by** the fixer of the canvass, and a reviewer of its scenario.

**Showed.** In the simulator, a query on a file that nobody may read does not fail within 30 s. It gets a retryable error after `--stall-seconds`.

**Cause.** A file is blamed once every worker has been asked, and one that takes tasks and fails each with `DISK_FULL` never answers.

**Fix.** To try: count such a worker as asked after a few of those failures.

**Test.** `crates/simulator/tests/known_issues.rs::a_bad_file_is_blamed_though_a_worker_has_a_full_disk`
