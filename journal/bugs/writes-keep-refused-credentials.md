# Writes do not renew vended credentials that the store refuses
Kind: promise. State: open.

**Found by** an independent test of catalogs and storage.

**Showed.** After a revocation, every write to the table fails until half of the credentials' life is over.

**Cause.** Only reads report a refusal to the cache of credentials.

**Fix.** Not tried yet.

**Workaround.** Replace the coordinators and workers.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_write_renews_credentials_that_the_store_refuses`.
