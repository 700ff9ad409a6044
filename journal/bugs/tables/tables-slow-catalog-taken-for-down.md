# A slow catalog was taken for one that is down
Kind: promise. State: fixed.

**Showed.** When loading a table took 3 s after a quick answer, four of six queries got `CATALOG_UNAVAILABLE`.

**Cause.** The circuit breaker waited for 2 s, or twice as long as the latest answer took. So each quick listing undid what a slow load had taught it.

**Fix.** It waits for 5 s, or twice as long as the slowest answer of about the last hour, up to 20 s. A catalog that turns slower than that at a stroke has one burst refused, with a retryable error.
Tried: waiting for a request's whole time limit of 10 s. Clients give up on a request after 8 s, so they then never heard that a catalog was down.

**Cost.** Queries on a catalog that hangs are refused at least 3 s later.

**Test.** `tests/catalogs/test_names.py::test_a_catalog_that_turns_slow_is_not_taken_for_one_that_is_down`
