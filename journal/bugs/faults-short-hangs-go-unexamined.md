# A worker whose reads of tables hang keeps getting tasks if the queries time out or are cancelled within 2 s
Kind: promise. State: open.

**Found by** the simulator: seeds 1060800541, 1064400191 and 1069800183 of `a0753e41`, with `--mix sick --writes`.

**Showed.** A task hung on a worker until its query passed a time limit of 2.1 s. The worker was still being sent tasks 13 s later.
Queries with so short a limit, or whose clients cancel as soon, can go on failing there until a longer one hangs too.

**Cause.** A worker is examined once a task has hung there for 2 s, or if a task that hangs is stolen from it. Any other end of the
attempt leaves no trace.

**Fix.** Tried and undone: examining a worker whenever an attempt ends while it gets nothing. A probe gives up after a second, so a bucket that
took up to 1.4 s for everybody then had three sound workers of four set aside. To try: a longer probe for such a hang, or examining only a worker
that has read no table at all meanwhile.

**Test.** `crates/simulator/tests/known_issues.rs::a_worker_is_set_aside_though_its_hanging_queries_end_soon`
