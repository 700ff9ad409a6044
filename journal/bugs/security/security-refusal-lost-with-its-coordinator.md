# While the store took no writes, a final refusal was lost from the audit log with its coordinator
Kind: loss. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** The store was full, a statement was refused, and the coordinator was killed. The log never had its line.

**Cause.** After a second the client was answered, and the line was only in memory.

**Fix.** Such a line is put in the ledger first, and the collector moves it to the store. The ledger takes 8,192 of them. Beyond that, or if it is down too, the
client gets 503 in place of the refusal.

**Cost.** New: `refused/` in the ledger, which an earlier release leaves alone.

**Test.** `tests/test_audit.py::test_a_final_refusal_outlasts_its_coordinator_while_the_store_is_full`
