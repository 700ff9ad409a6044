# A crash is not counted if its query has no owner at that moment
Kind: promise. State: open.

**Showed.** In the simulator, a task whose owner vanished a second before its first crash took four workers, not three.

**Cause.** A worker tells only the query's owner, and then it is gone. By reading, panics that spare the worker are counted in the
owner's memory alone, so a successor counts those from 0 too.

**Fix.** To try: the worker tells every coordinator, and a successor adds what it has heard to the log, once for each attempt. With no
coordinator at all, the report would have to go to the store.

**Test.** `crates/simulator/tests/known_issues.rs::a_crash_counts_though_its_query_has_no_owner`
