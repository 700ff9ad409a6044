# Through REST, a write that was throttled until it failed did not stop its requests
Kind: outcome. State: fixed.

**Found by** an independent test of [the guard against late requests](../../late-requests.md).

**Showed.** The catalog answered each commit with 429, and the `INSERT` failed with `CATALOG_UNAVAILABLE`. A gateway's replay then added its rows (W2). A `CREATE TABLE` did the same.

**Cause.** A 429 ended only the try. The scheduler then gave the write up, and it knows nothing of fences.

**Fix.** Once the commit is overdue, a 429 counts as a refusal, as a 500 did already. So the write fences its requests as it fails. If the fence is throttled too, [it keeps its files](../writes-refused-commit-is-replayed.md).

**Test.** `tests/faults/test_late_requests.py::test_nor_can_a_write_that_it_has_put_off_until_it_failed`
