# A manifest list that was cut short lost rows in silence, and an `INSERT` made that permanent
Kind: loss. State: fixed. Also: tables-11, tables-02, tables-04

**Found by** an outside check of `6e38e5b`.

**Showed.** A list cut between two blocks was read as a smaller table, and a commit copied it. A list that held itself, or expanded
without end, ended the coordinator.

**Cause.** Scans refused only an empty list, commits none, and both left the decoding to a library.

**Fix.** One reader serves both (`crates/iceberg/src/manifest_list.rs`). It holds the list against the snapshot's `total-data-files`, and
against `total-delete-files`, since a cut there brings deleted rows back. A snapshot without totals may leave [nothing to tell by](../tables/tables-cut-list-without-totals.md). A list, a
part of a manifest and a gzipped metadata file may each expand to 256 MiB, and a commit reads its own list back before it offers it.

**Cost.** A table whose summary counts more files than it has is refused, unless [Java has ended its list](../tables/tables-totals-that-are-too-high.md).

**Test.** `tests/test_writes.py::test_rows_are_not_added_to_a_manifest_list_that_was_cut_short`,
`crates/formats/src/iceberg/tests.rs::a_list_is_read_by_ids_and_held_against_its_snapshots_totals`, `::a_list_that_holds_itself_or_has_no_end_is_refused`,
`::what_expands_beyond_reason_is_refused`
