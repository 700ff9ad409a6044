# A worker that cannot read the tables is set aside late, and several such are not at all
Kind: promise. State: open.

**Showed.** In the simulator, a worker whose mount hung still took tasks after a whole query had waited 10 s for it. Two workers on the
wrong role were both kept. Queries only lose time by it.

**Cause.** No probe looks at the tables, so only tasks show such a worker up: five failures or two hangs, one after the other, and
more than three quarters of all that the fleet has had.

**Fix.** To try: a probe that reads the file that a task failed or hung on, beside a panel.

**Test.** `crates/simulator/tests/known_issues.rs::a_worker_whose_tables_hang_is_set_aside_at_once`,
`crates/simulator/tests/known_issues.rs::two_workers_that_lack_the_tables_are_both_set_aside`
