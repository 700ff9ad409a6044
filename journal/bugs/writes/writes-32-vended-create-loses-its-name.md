# With vended credentials a `CREATE TABLE AS` that lost its name stalled, and then got `COMMIT_CONFLICT`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** After a takeover, and with `IF NOT EXISTS` too.

**Cause.** Credentials were renewed by staging the table's name again, which another table had taken.

**Fix.** Its location is staged under a private name, so the write goes on and ends as its commit says. The same goes for an `INSERT` whose table's name was reused.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_create_that_has_lost_its_name_still_gets_vended_credentials`
