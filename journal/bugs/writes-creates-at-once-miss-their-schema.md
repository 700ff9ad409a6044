# In SeaweedFS's catalog, several `CREATE TABLE`s at once can fail with `SCHEMA_NOT_FOUND`
Kind: promise. State: open.

**Found by** an independent test of writes.

**Showed.** Eight threads created tables in a schema without properties, and some failed for good.

**Cause.** Each statement marks such a schema with a property, and takes a bare schema for a dropped one. SeaweedFS seems to store properties as a whole, so one statement's request erases another's mark. The test erases the mark by hand.

**Fix.** Not tried yet.

**Workaround.** Give the schema a property.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_table_is_created_though_seaweedfs_loses_the_mark_on_its_schema`.
