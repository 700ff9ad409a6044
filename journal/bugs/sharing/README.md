# Fixed bugs: Limits and sharing a fleet

`make docs` writes this page from [the entries](../README.md).

## A node ends
- [Several scans of many files at once end a coordinator](known-09-wide-scans-add-up.md)

## A query or a node is stuck
- [One user's statements kept everybody else's waiting for a slow catalog or bucket](growth-one-user-fills-a-catalogs-queue.md)
- [One user, within the share, can fill the ledger with tombstones](known-14-tombstones-fill-the-ledger.md)
- [While the store was full, one user could use up the ledger's overflow](known-one-user-takes-the-overflow.md)
- [Under heavy overload a coordinator accepts more queries than it can finish before their clients give up](promises-overload-is-refused-late.md)
- [A paused result that had lost a page ran on until its time limit](promises-paused-result-with-lost-page.md)
- [Raising `queries_at_once` stopped a waiting query for as long as its group stayed busy](promises-raised-limit-starves-queued.md)

## Other promises
- [After a takeover, a query's bill could count the work of a running task twice](faults-takeover-bills-twice.md)
- [One worker's absurd CPU clock failed queries for good, and filled their bills](known-06-absurd-cpu-time.md)
- [Each takeover gave a query its whole `query_max_execution_time` again](known-13-takeover-resets-execution-time.md)
- [A query that only reads could get 503, then 429 from another coordinator, and run all the same](known-read-refused-after-503.md)
- [Each loss of a coordinator let more queries run than `queries_at_once`](promises-14-takeovers-pass-queries-at-once.md)
- [A read that got 503 while its catalog was down can get 429 when it is sent again](promises-429-after-503.md)
- [Readers that had waited for an input could together hold more than their query's limit on memory](promises-blocked-readers-pass-the-memory-limit.md)
- [A burst of any size was accepted in the second after a fleet's first worker had come](promises-burst-in-the-first-second.md)
- [Statements for a catalog that hung filled the queue for planning, and others' `SELECT 1` got 429](promises-down-catalog-fills-the-queue.md)
- [A flood of submissions is refused with 503 in place of 429](promises-flood-gets-503.md)
- [An idle fleet refuses a burst of queries whose results are kept](promises-idle-fleet-refuses-kept-results.md)
- [One lost worker made a query pass its limit on memory](promises-loss-counts-against-memory.md)
- [While one orphan had no room, what its lost owner had run stopped all of the account's queries](promises-lost-owners-count-blocks-orphans.md)
- [An accepted query fails with `OUT_OF_MEMORY` if its coordinator is lost and no other has the memory to take it over](promises-orphan-without-room-is-shed.md)
- [With pages of one row and long names, a result wrote gigabytes past its limits](promises-pages-of-one-batch.md)
- [Reclaims made a broadcast join pass its limit on CPU time](promises-reclaims-count-against-cpu.md)
- [Joins with a catalog that hangs took all of a user's planning threads](promises-stuck-joins-take-all-threads.md)
- [A takeover charged a query's running tasks to its CPU quota again](promises-takeover-charges-a-quota-twice.md)
- [A takeover forgot what finished tasks had used, so a query passed its limit and completed](promises-takeover-forgets-usage.md)
- [A query's scanned bytes and CPU time can be undercounted if it loses its coordinator and its workers at once](promises-takeover-misses-recent-usage.md)
- [A takeover put a waiting query behind all that its user had sent later](promises-takeover-reorders-queue.md)
- [Each new owner let a paused result grow by `result_max_unread_size` again](promises-takeover-unpauses-a-result.md)
- [A time limit came up to 2 s early if a frozen coordinator woke just as its replacement started](promises-time-limit-comes-early.md)
- [A kept result was given to a query whose limit on memory its run would have passed](reuse-result-passes-a-memory-limit.md)
