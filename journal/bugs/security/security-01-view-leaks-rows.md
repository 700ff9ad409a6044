# The reader of a view could print the rows that it leaves out
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Seven ways on six kinds of view: errors that quote a value, overflows, running out of memory, `EXPLAIN`, and
`scanned_bytes`.

**Cause.** A view was inlined, so the reader's conditions sank beneath its own, held back only by a list of functions that were
believed not to fail.

**Fix.** Another's view of a table that the reader may not wholly read is a barrier. It becomes a materialized subplan, which is
optimized alone, so no logical or physical rule sees both sides. `plan/shared/barrier.rs` lets in only comparisons of a column
with literals, and only if the column is a copy of a stored one all the way down. In a task, `BarrierExec` takes no dynamic filter
and no filter of a subquery. Runtime filters pass, as they have only plain keys. `service/conceal.rs` takes the figures and the
errors' messages out of statuses, profiles and listings, and `EXPLAIN` is refused.

Siblings that turned up: a session's `query_max_scan_physical_bytes` measured what `scanned_bytes` did, a view's own failing
expression quoted hidden rows, and a page of Arrow had masked values beneath its NULLs. All three are closed. Timing
[still depends](../security-pruning-shows-in-metrics.md) on what was pruned, as it must while comparisons prune.

**Cost.** The reader gets no `EXPLAIN`, no figures and no details of an error, not even of one in the reader's own expressions.
`LIKE`, functions of a column, `LIMIT` and top-N no longer reach the scan, and joins are not reordered across the view. A plan has
one more kind of node, and an acceptance one more field.

With every table of TPC-H at scale 0.1 behind a barrier, the 22 queries took 1.07 times as long (geometric mean; from 0.86 to 1.28),
a month's dashboard 18 ms for 15, a lookup by key the same 13 ms, and a selective `LIKE` over wide rows 30 ms for 23. Those are the
best of nine runs on a busy machine. The last will cost more on a large table, where the scan can no longer skip the other columns.

**Test.** `tests/test_barrier.py`, `crates/exec/src/barrier.rs`
