# A table with 1,400 data files and 1,400 equality delete files broke its worker's link again and again
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The count never ended, and the coordinator took 2 GB.

**Cause.** Each data file had its own list of delete files, in memory and in every message, so a task grew with the number of
pairs.

**Fix.** The delete files of one kind and scope are one list in the order of their commits, and a data file names only where
its part starts (`Deletes`). `Splits` encodes each list once. Position deletes of a partition share the form, and now clear
one bitmap, where each made its own. A worker reads 16 delete files at a time, where it opened all at once, and 16 row groups
of one, where it fetched them in turn. Each task still names the delete files that it needs, so a plan grows with tasks times
delete files.

**Cost.** The encoding of plans and tasks has changed, within the engine's version.

**Test.** `tests/test_large_tables.py::test_each_of_many_data_files_has_many_delete_files`;
`crates/plan/src/split.rs::a_delete_file_travels_once_and_only_if_it_applies`
