# A coordinator with a stale key listed no columns
Kind: wrong. State: fixed.

**Found by** an independent test of services that misbehave.

**Showed.** `information_schema.columns` was `complete` and empty there, while its peer listed all.

**Cause.** `pin_all` left out every table whose error was not retryable.

**Fix.** A denial says whether the service accepted the credentials. Only if it did is the one table left out.

**Test.** `tests/catalogs/test_false_answers.py::test_refused_credentials_fail_a_listing_and_a_denied_table_is_left_out`
