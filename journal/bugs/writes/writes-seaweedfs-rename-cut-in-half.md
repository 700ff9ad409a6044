# With SeaweedFS's catalog a coordinator that died during a `CREATE` could leave a table without its files
Kind: loss. State: fixed.

**Showed.** Twice in ten kills. The statement said `ALREADY_EXISTS`, or was `complete` with `IF NOT EXISTS`, and the table could not be read.

**Cause.** The server renames by copying and then clearing, and stops in between if the connection ends. The successor took its own table for a rival's, and
purged the private name, which has the same folder.

**Fix.** Its own UUID at the real name is a receipt, and so is any table that has its folder. And no private name is purged while a table has its folder. [The second name stays](../writes-15-seaweedfs-renames-race.md).

Sibling: half a rename of a view leaves a *table* at the destination. A `DROP VIEW` tried for ever to remove the private namespace that had it, and kept its locks. It now
takes another, and that one stays. A `CREATE VIEW` said `ALREADY_EXISTS`. It now says `COMMIT_UNKNOWN`, and that the table should be dropped.

**Cost.** Only with that server: a `CREATE` that fails with its table made loads every table of the catalog.

**Found by** a tester of the fixes to writes.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_create_whose_last_rename_stops_half_way_keeps_its_files`, and the next there
