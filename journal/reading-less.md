# Large reads, or two phases? Each row group decides

## The problem
A scan fetched every column of every row group that its bounds could not rule out. Late materialization saved decoding,
and no bytes. On cold data bytes are what a dashboard waits for, and an independent check found wide columns fetched for
rows that a filter or a limit then dropped. Page indexes and Bloom filters were never read.

## The two designs
| | gains | costs |
|---|---|---|
| **Large reads:** all columns at once, near ones in one request | One round trip, few requests | Every byte of every column |
| **Two phases:** indexes, then the predicates' columns, then only the pages that hold a passing row | Bytes, if passing rows are rare or lie together | Up to two more round trips, smaller requests, and some columns decoded twice |

Neither can be the rule. A filter that keeps one row in a thousand, at random, leaves a row in every page of 20,000, so
the second design then pays all its costs for nothing. That is most of TPC-H on unordered data. A lookup of one customer
leaves nearly every page empty.

So both are in the scan, and `scan/skipping/strategy.rs` chooses for each row group. `--round-trip-bytes` is the price of a
request: a very large one gives the first design, and 0 leans to the second.

## Choosing before there is evidence
The obvious plan was to switch once a scan's first row groups show that pages would be skipped. But a task has only a few row
groups and asks for all of them at once, so it would learn only after it had paid. The first choice is a guess: the values
that a column must equal, over its distinct values; and a runtime filter's keys over the same. A page then has no passing row
with the chance e^(-rows/pages). A predicate that cannot be estimated gets the benefit of the doubt only if the other columns are
twice its own. Whatever a scan has observed replaces the guess.

## A limit
A top-N within one task gains little: its threshold is weak until it has seen most of its rows, and by then they are fetched.

| | |
|---|---|
| Carry row ids to the top, and fetch the wide columns last | Not built. It needs a new operator and a new kind of read in the lineage. |
| Join the table to the first N keys | Built [later](vector-decoding.md), for scans with conditions. A runtime filter does the rest, but not for a float or a computed key. |
| **Find the Nth key in a narrow scan, and filter the wide one by it** | Chosen. It is a rewrite into a scalar subquery (`sql/optimize/top_n_threshold.rs`). It reads the key twice, and adds a stage. |

That needed scalar subqueries to reach the scan, which they never had: `WHERE day = (SELECT max(day) ...)` read the whole
table. It now prunes like a constant. And a runtime filter prunes by up to 16 runs of its keys, where it had only their two ends.

## The figures
Bytes from the store as a share of the table: 1.2 million rows in 8 row groups, most of it one text (`tests/test_skipping.py`).

| | large reads only | now |
|---|---|---|
| Nearly all rows | 0.83 | 0.83 |
| One `id` of a sorted column, with page indexes | 0.125 | 0.005 |
| Two customers counted, with Bloom filters | 0.065 | 0.028 |
| One customer's texts, without any index | 0.85 | 0.16 |
| The same with page indexes | 0.85 | 0.068 |
| The texts of the three heaviest | 0.98 | 0.20 |

These are bytes, not seconds. All three were timed later, on a busy machine: 4 workers on links of 1 Gbit/s, a store with a cloud's latency, no caches and no read-ahead, three runs in turn.
Always two phases is `in_two_phases = true` in `strategy.rs`, and large reads only is `--round-trip-bytes 1024GiB`.

| seconds; GB; requests | each row group decides | always two phases | large reads only |
|---|---|---|---|
| Six of TPC-H, SF5 `random` | 10.8 (10.4 to 11.7); 2.1; 671 | 10.9 (9.4 to 11.1); 2.1; 783 | 9.3 (9.2 to 9.7); 2.2; 668 |
| Ten of TPC-DS, SF10 `lake` | 16.1 (13.9 to 16.2); 1.6; 1,255 | 16.7 (16.1 to 18.7); 1.5; 1,344 | 13.5 (12.8 to 16.5); 1.6; 1,016 |

On TPC-H the first and the last send the same requests, so their difference of 14% is the machine's noise, and no difference in seconds here is beyond it. What does show is that
always two phases costs 17% and 32% more requests than large reads, for at most 5% of the bytes. Deciding gains nothing on the suites as a whole either: on TPC-DS it saves up to 45% of
the bytes of a query for one month, and spends a quarter more requests. It stays for the lookups above, which neither suite has.

## What went wrong
- The limit's rewrite at first saved nothing. The scan's *head start* fetched every column while the task waited for the
  threshold. A scan beneath a scalar subquery, or a very sparse runtime filter, now gets none.
- The first test counted bytes with a counter that did not exist, and its "less than" checks passed on zero. Only the one
  that wanted *more* than 0.7 failed.
- No cache keeps part of a column, so a repeated dashboard would have asked the store for its pages for ever. The third
  such fetch takes the whole column.

## What is left
Only flat columns are read by the page. Bloom filters are used for whole numbers and texts. The limit's rewrite stops at a join.
