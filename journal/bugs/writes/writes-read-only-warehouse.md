# A write to a warehouse whose bucket may only be read was committing for ever
Kind: hang. State: fixed.

**Showed.** This is the second half of writes-11. It took effect on the day that the permission was granted.

**Cause.** Every error of an offer was a doubt, a 403 too.

**Fix.** Offers go through a client that repeats nothing, so an answer belongs to the only request. If every request of a write was
refused, it fails. If one is unaccounted for it still waits, since nothing can fence that. Sibling: on a disk nothing arrives late, so
a full or read-only one now ends the write after `--stall-seconds`.

**Test.** `tests/faults/test_warehouse.py::test_a_write_to_a_bucket_that_may_only_be_read_fails`,
`::test_a_refusal_settles_nothing_while_an_earlier_request_may_arrive`
