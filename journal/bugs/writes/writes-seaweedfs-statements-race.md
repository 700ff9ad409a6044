# With SeaweedFS's catalog two statements at once could lose a table or its files
Kind: loss. State: fixed.

**Showed.** `DROP SCHEMA` deleted the files of a table that had been renamed out of it. Two racing `CREATE`s were both `complete`. A `DROP` got 500 for ever.
Of two tables that were renamed to one name, one was lost. A `CREATE TABLE AS` was `complete` though its files had gone with an earlier schema of that name.

**Cause.** The server keeps tables as folders and deletes those whole, and it has no locks. It renames by looking at the new name, copying the entry, and
clearing the old one if that is unchanged. So a rename that meets a commit, a drop or another rename leaves two names for one folder, and a drop of either empties both.

**Fix.** A cluster's statements go in turn where they share a name, by locks in the ledger. Only commits to one table run side by side, and a `DROP SCHEMA`
runs beside nothing that gives or frees a name. A lock is the query's until that is retired, so it outlives an owner, and no clock frees it. The server is
known by its `/v1/config`. Announcing a statement by a private name, as `CREATE` did, rested on a wait of 2 s, and is gone.

Each new table has a folder of its own, and its files are listed before it is created, [as those of any commit](writes-restored-ledger-deletes-files.md). No schema is dropped, and no table purged, while another table lies
in its folder. A `DROP` whose rename has left the old name goes on. [Other engines take no locks](../writes-15-seaweedfs-renames-race.md).

**Cost.** Only with that server: two more writes and three reads of the ledger for each commit, under the new key `lock/`. Earlier releases take no locks.
A statement waits while a rival is in doubt, and may fail with `CATALOG_UNAVAILABLE` for that. `DROP SCHEMA` and `DROP TABLE` load every table of the catalog.

**Found by** a tester of writes, and its fixer, reading the server's source.

**Test.** `tests/catalogs/test_seaweedfs.py`
