# An idle fleet's metrics told any user what was pruned beneath a view
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A worker's `/metrics` said whether `WHERE salary > n` had scanned anything, and so whether a hidden row lay in that range.

**Cause.** Only the query's own figures were concealed.

**Fix.** With `--access`, metrics and trends are for admins and for users with `monitor = true`. For others, the lists of nodes have no figures of work, and no
messages of faults. A coordinator tells a worker that it has rules when they link. [Time and pages still tell](../security-pruning-shows-in-metrics.md).

**Cost.** Where there are rules, a scraper's user needs `monitor = true`, which earlier versions refuse in a users file. Other users have no overview in the console.

**Test.** `tests/test_barrier.py::test_only_admins_and_monitors_see_what_the_fleet_has_done`
