# With SeaweedFS's catalog a `RENAME` that races another change to its new name can lose a table from the catalog
Kind: loss. State: open.

**Showed.** `DROP SCHEMA` deleted the files of a table that had been renamed out of it. Two racing `CREATE`s were both `complete`. A `DROP` got 500 for ever.

**Cause.** The server keeps tables as folders and deletes those whole. It checks that a name is free and then takes it, without a lock: of 30 pairs of renames
that were sent to it at once, all 60 succeeded.

**Fix.** The three are mended. Such a catalog is known by metadata files called `v1.metadata.json`. `DROP SCHEMA` is refused there while another schema's table
lies in its folder. Each new table has a folder of its own, and a purge that fails is left to the collector. Two `CREATE`s see each other's private names, and
go in turn. That rests on a wait of 2 s, as the server offers nothing atomic to build on. What is left is a race with a `RENAME` or with another engine,
which only the server can mend; a lock in the ledger would cover one cluster's own renames. The loser's files stay. Also, any drop there deletes the
table's folder, so the hidden copy that a late `CREATE` makes is never removed, and keeps its schema from being dropped.

**Cost.** There, `DROP SCHEMA` loads every table of the catalog, and racing `CREATE`s take 2 s.

**Test.** `tests/catalogs/test_seaweedfs.py`; `tests/known_issues/test_writes.py::test_seaweedfs_gives_one_name_to_one_of_two_tables_that_are_renamed_at_once`
