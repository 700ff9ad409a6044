# A REST catalog that throttled with a 400, or had got a new prefix, read as empty
Kind: wrong. State: fixed.

**Found by** an independent test of services that misbehave.

**Showed.** Listings were `complete` and empty, and `DROP TABLE IF EXISTS` dropped nothing. A new prefix took a restart.

**Cause.** The type of a 400 or 404 was not looked at, a listing that failed alike confirmed it, and `/v1/config` was kept for good.

**Fix.** An absence needs the protocol's type of error, or a sound listing that lacks the name. The configuration is read again after any other 400 or 404 ([journal](../../proof-of-absence.md)).

**Test.** `tests/catalogs/test_false_answers.py::test_a_rest_catalog_that_keeps_failing_is_not_empty`
