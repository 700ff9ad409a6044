# A short query that names many large views ends a coordinator
Kind: crash. State: open.

**Showed.** A view of 240 KB takes 20 MiB as a tree. A query of 120 such views ended a coordinator on a machine of 2 GiB, and one may name
1,000.

**Cause.** `sql/pin.rs` `Pins::expand` parses each view in a scope of its own, with a fresh 512 MiB and 30 s. What a step returns counts
against nothing.

**Fix.** Not tried yet. One budget and one deadline for the whole of a submission, in `coordinator/being_planned.rs`. Planning in a child
process, with limits on its memory and time, would close this and all its kind.

**Test.** `tests/known_issues/test_security.py::test_the_views_of_a_query_share_one_budget`
