# An error with the status 200 ended a bucket's listing, and rows went missing
Kind: wrong. State: fixed.

**Found by** an independent test of services that misbehave.

**Showed.** A Glue table gave 75 of 100 rows as `complete`, and `CREATE OR REPLACE` stored that. A gateway's bare 404 passed for a missing object. The answers came from a proxy.

**Cause.** `object_store` takes any XML for an empty last page, and any 404 for an absence.

**Fix.** `store/answers.rs` retries whatever is not the service's own listing, object or error ([journal](../../proof-of-absence.md)).

**Cost.** A `GET` after each `HEAD` that finds nothing. A service without S3's or Azure's error codes, such as fake-gcs-server, is unavailable where an object is missing.

**Test.** `tests/catalogs/test_false_answers.py::test_a_bucket_that_lists_in_pages`
