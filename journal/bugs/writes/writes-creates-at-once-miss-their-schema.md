# In SeaweedFS's catalog, several `CREATE TABLE`s at once can fail with `SCHEMA_NOT_FOUND`
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** Eight threads created tables in a schema without properties, and some failed for good.

**Cause.** Each statement marks such a schema with a property, and takes a bare schema for a dropped one. SeaweedFS seems to store properties as a whole, so one statement's request erases another's mark. The test erases the mark by hand.

**Fix.** The mark only tells a real schema from one that the server has made up. SeaweedFS makes up none, so no schema is marked there.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_table_is_created_though_the_server_loses_properties_of_its_schema`.
