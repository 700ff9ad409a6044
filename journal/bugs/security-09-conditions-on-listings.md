# A condition on `information_schema` can end a coordinator, or keep its planning threads for ever
Kind: crash. State: open.

**Showed.** 1 KB of SQL with `lpad` asked for 15 GB, and the coordinator died. 250 bytes with nested `reduce` take 10^12 steps; a few of
those, and no query is accepted any more, while `/v1/health` says that all is well.

**Cause.** `sql/metadata/listing.rs` `Narrowed::wanted` evaluates any condition, in a scope that has no budget and no deadline.

**Fix.** Not tried yet. Narrow listings only by `=`, `IN` and `LIKE` with constants. One budget and one deadline for the whole of a
submission, in `coordinator/being_planned.rs`. Planning in a child process, with limits on its memory and time, would close this and all its
kind.

**Test.** `tests/known_issues/test_security.py::test_a_condition_on_a_listing_has_a_limit_on_memory`,
`tests/known_issues/test_security.py::test_a_condition_on_a_listing_has_a_limit_on_time`
