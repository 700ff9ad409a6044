# A query that makes the scheduler panic ends every coordinator that takes it over
Kind: crash. State: fixed.

**Showed.** With a panic built in for one query, it ended all five coordinators in turn. We know of no real query that does this.

**Found by** a reader of the code, who searched for what ends a node.

**Cause.** Nothing counted the owners that a query had ended.

**Fix.** The scheduler knows which query it has in hand. After a panic the driver appends `CrashedOwner` to that query's log, and only then
ends the node. After three, the query fails with `QUERY_CRASHES_COORDINATORS`. A write that is committing is first claimed and shut out of
its catalog, and is complete if it turns out to have been made.

Counting silent losses was not built: a kill looks like a reclaim, and every neighbour of the query would be counted with it. So a query
that had its owners killed for memory [is not stopped this way](security-query-has-its-owners-killed.md). [The](security-18-texts-of-live-queries.md)
[budgets](../sharing/known-09-wide-scans-add-up.md) are there to prevent that, and a later step of planning is now within `--planning-memory` too.

**Cost.** A new entry in the log, which earlier versions skip, and a new error code.

**Test.** `tests/faults/test_poison.py`
