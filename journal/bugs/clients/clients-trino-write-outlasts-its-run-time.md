# A write through Trino's protocol outlasted `query_max_run_time` while a table's bucket was down
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** With a limit of 5 s, it waited out an outage of 100 s, and was then made. A read failed after 23 s.

**Cause.** Such a write waits out `STORE_UNAVAILABLE` before it is accepted, for up to an hour, and its limits begin only with the acceptance.

**Fix.** Once it has waited for longer than the limit, the next round of tries that ends with that error withdraws it. A round takes 20 s. While the cluster's own store is down it waits on, since nothing can then be withdrawn.

**Test.** `tests/faults/test_unsettled_writes.py::test_trinos_write_waits_for_a_tables_bucket_no_longer_than_it_may_run`
