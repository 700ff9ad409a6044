# Each takeover gave a query its whole `query_max_execution_time` again
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With a limit of 5 s and a takeover every 3 s, a query still ran after 18 s.

**Cause.** The time counted from the present owner's admission, which was not in the log.

**Fix.** The counts in the log say when the query left the queue, and a successor neither queues it again nor starts the time
anew. They also have the size of the published pages, which a takeover used to take off `query_max_result_size`.

**Cost.** Two more fields in the ledger's counts, which older versions skip.

**Test.** `crates/simulator/scenarios/execution-limit-under-takeovers.txt`
