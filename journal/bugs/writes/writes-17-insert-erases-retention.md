# An `INSERT` into a table of version 1 erased the retention of `main`, and its tags could not be read
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The next expiry of snapshots took the history that its owner had asked to keep.

**Cause.** The `iceberg` crate drops `refs` when it parses version 1, and the commit was built from what it kept.

**Fix.** `crates/iceberg/src/metadata.rs` keeps the file's text beside what it understands. `main` is sent back with all its members,
known or not, and a warehouse's commit edits the text, so nothing else can be lost in that way.

**Test.** `tests/catalogs/test_shared_tables.py::test_version_1_keeps_its_tags_and_its_retention`,
`crates/formats/src/iceberg/tests.rs::a_commit_keeps_what_it_does_not_understand`
