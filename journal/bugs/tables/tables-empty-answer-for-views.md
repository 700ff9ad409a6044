# A missing table was an outage, with Apache's REST server over a Hadoop catalog
Kind: promise. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** The retryable `CATALOG_UNAVAILABLE`, for ever, where `TABLE_NOT_FOUND` was due. The random lifetimes of tables found it.

**Cause.** That server lists the routes of views whatever its catalog is, and answers them with an empty 200 if it has none.

**Fix.** An empty 200 on those routes means that there is no view, unless the server has ever given a real answer there.

**Test.** `tests/test_random_tables.py::test_random_lifetimes_of_tables_on_warm_caches`
