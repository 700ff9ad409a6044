# Writes do not renew vended credentials that the store refuses
Kind: promise. State: fixed.

**Found by** an independent test of catalogs and storage.

**Showed.** After a revocation, every write to the table fails until half of the credentials' life is over.

**Cause.** Only reads report a refusal to the cache of credentials.

**Fix.** Every request with vended credentials is sent again with new ones after a refusal: uploads, listings and deletions as well as reads (`tables/src/renewing.rs`).

**Test.** `tests/test_write_credentials.py::test_a_write_renews_credentials_that_the_store_refuses`
