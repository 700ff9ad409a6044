# A member of a provider's group escaped its limits through a service, or with a token that does not tell its groups
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** A query through Superset scanned far more than the group's `query_max_scan_physical_bytes`.

**Cause.** `--limits` took unknown groups for none.

**Fix.** As in access rules, a group that the user may be in takes away and gives nothing. Its `queries_at_once` holds for that user alone, since to count the queries in its account would take the places of its members.

**Cost.** Such a user who is in no group gets the strictest group's limits, unless the file names them.

**Test.** `tests/test_limits_of_groups.py`; `a_group_that_a_user_may_be_in_takes_away_and_gives_nothing` in `crates/coordinator/src/limits.rs`
