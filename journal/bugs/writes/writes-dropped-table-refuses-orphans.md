# `remove_orphan_files` was refused in the folder of a table that had been dropped within the hour
Kind: promise. State: fixed.

**Found by** a test of [the deletion delay](../../delayed-deletion.md).

**Showed.** A table was dropped, and another was created in its folder, as a REST catalog does that names folders after tables. The new table's `remove_orphan_files` failed with `NOT_SUPPORTED` until the delay had passed.

**Cause.** Any metadata file with another UUID was taken for that of a table in a catalog that we lack.

**Fix.** Not if a recent list of waiting files names it, or a hidden table has it. Those files stay, and the orphans go.

**Test.** `tests/test_delayed_deletion.py::test_orphans_go_from_the_folder_of_a_dropped_table_whose_own_files_wait`
