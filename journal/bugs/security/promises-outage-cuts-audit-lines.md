# An outage of the store cut the texts of audit lines for good
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** Seven of twelve lines had 2 KiB of their 11 kB, after the store had been down for 40 s.

**Cause.** `audit/transfer.rs` took any error in reading a query's record to mean that there was no more, and wrote the line once the store was back.

**Fix.** The query stays in the queue, unless the store answers and yet lacks, refuses or stalls on that very record. That line is cut, so that
it holds up no other.

**Test.** `tests/test_audit.py::test_a_line_is_not_cut_because_the_store_could_not_be_read`
