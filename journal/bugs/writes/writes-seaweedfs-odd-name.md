# On SeaweedFS `CREATE TABLE "a b"` ran for `--stall-seconds`, and held up other statements
Kind: promise. State: fixed.

**Found by** a tester of writes.

**Showed.** It ended with `CATALOG_UNAVAILABLE`. A `DROP SCHEMA` waited for its lock, and every `CREATE` for that.

**Cause.** A table is staged under a private name, which has no such characters. The commit took the server's 400 for the real name for an outage.

**Fix.** That server is asked about a new name while the statement is planned. One that it calls malformed gives `NOT_SUPPORTED`.

**Cost.** On SeaweedFS, one more request for a `CREATE` or a `RENAME`.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_name_that_the_server_does_not_take_is_refused_at_once`
