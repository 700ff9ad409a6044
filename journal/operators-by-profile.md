# Sorts in pieces, labels last, and a probe that spun

Figures are the workers' CPU seconds, on two workers of three cores with caches and reuse off, and the best of two or three runs in turn. The builds were dev builds with the
operators' crates optimized, on a 32-core machine with a load of 30 to 400. Equal runs differed by a fifth, so a single query counts only where it has changed by a third.
The data is TPC-DS SF10 `lake`, TPC-H SF10 and the web log. Answers were checked against DuckDB's.

## The problem
[Codes](encoded-columns.md) had gained 0 to 6% on the suites, and some queries seemed to have [become dearer](redesigns-on-a-quiet-machine.md), one of them erratically.
Profiles of six suites were flat: in TPC-DS no function had over 4%. So each change here mends one kind of query, and none halves a suite.

## The dearest function was a health check
**3 to 12% of all samples were the probe of a worker's cores**, which spins each of them for 0.2 s. Any doubt about a worker's link started one, as often as every 5 s.
That is 0.8 CPU seconds on four cores, and it lands on whichever query is running. The work of q54 takes 0.15 to 0.27 s, and the race had 1.05 for it.

The queries that had seemed dearer were raced again, as release builds without the cure. The best of several runs mostly escapes the probe:

| `20fc39e7` / `e79e07d1` | q35 | `lapsed_customers` | q25 | q92 | q12 | q30 | `deciles` | `text_except` |
|---|---|---|---|---|---|---|---|---|
| The race's medians | 1.09/0.69 | 1.27/0.79 | 0.41/0.31 | 0.13/0.10 | 0.17/0.14 | 0.22/0.19 | 2.69/2.10 | 6.60/5.70 |
| The best of three or four | 0.37/0.65 | 0.29/0.33 | 0.15/0.16 | 0.05/0.05 | 0.08/0.08 | 0.11/0.11 | 1.61/1.84 | 4.67/4.09 |

So only `text_except` may be dearer. That the probe made the race's figures is likely for the large steps, and is not proven.

A first doubt now probes no cores, if the worker's own attempts have lately had half of their time and no less than half of what the others' had. A worker that has been found slow
is always probed, since the little work that it gets may run at full speed. **On a machine so crowded that every worker gets under half, all still spin**: 22% of the samples, at a load of 200.
To trust the comparison with the other workers alone would end that too. It has not been tried.

## What each change gained
| change | queries | without | with |
|---|---|---:|---:|
| `sort_in_pieces` and a radix sort, with a quicker `lag` | Nine with windows over 5 to 29 million rows | 41.4 | 33.3 |
| `labels_last` | `labels_as_keys`, which groups by an item's description and a day | 10.8 | 2.05 |
| The same, with the other changes | TPC-DS q23 | 5.48 | 3.04 |
| `repeated_join` | `shoppers_by_month`, a star join with two distinct counts | 2.66 | 1.53 |
| A runtime filter is tried if its side is slight beside the scan | TPC-DS q72, one run, with the other changes | 2.73 | 1.42 |
| `combined_codes` | Six star joins | 9.55 | 8.29 |
| `narrow_totals` | The same six | 8.95 | 8.29 |
| Both of those | The same six | 9.35 | 8.29 |
| All, with probes that skip the rows without a match by their bits, and constant texts as codes | The same six | 9.70 | 8.29 |

The last four rows show the noise: the two together seem to gain less than one alone.

All of TPC-DS took 61.9 against 80.4 for `20fc39e7`, in one run at a load of over 100. That includes the probe's spinning in both, and that day's other changes.
The race against the peers was not run again.

**Sorts.** To fetch the rows in their order cost 16 ns a value, as each was a cache miss. The first round now deals the rows into ranges of 8,192 by their packed keys' highest
bits, and the columns follow. Each range is then sorted and fetched in the cache. Dealing by the first key alone would have been simpler, but would work out a text's ranks twice, and do nothing
for a first key with few values. A round also fills its spare bits with the top of the next digit, so that a hash of 64 bits and a time mostly need one round. That came after the figure above.

**Labels.** Three ways were weighed, and the last was built.

| way | why not |
|---|---|
| Group by the join's key, and join afterwards | Nothing says that the key is unique, so the groups must be grouped again. And the key need not be among the grouping's. |
| Shuffle the facts by the join's key, and then join and group | It also needs the key among the grouping's. |
| Number the distinct labels with `dense_rank`, and join them back | One task sorts the table, and there are three more stages. So it needs a million groups, and sixteen for each row of the table. |

With the ordinary estimate of the groups it also fired for q47 and q57, which have 60,000 or fewer, since that takes a brand and its category to be independent. It now counts only the finest key of each table.

**q72** scanned five years of `inventory` for one. The join's other side had 626,000 rows, whose dates were guessed to cover the scan's, so it got no filter. Tasks can count the keys and know better.

## Not done
- **Groupings in pieces.** They [were a draw twice](second-profile.md), as the table's prefetches already overlap its misses. Growing the table is 1 to 3% of a suite, half of it page faults of a fresh worker.
- **Small tables scanned within their readers.** Their stages take 3 to 8 ms and run side by side, and a scan in each task would add CPU. The coordinator is 7% of TPC-DS.
- **Wide columns last, through a join.** `wide_page` takes 2.39, and 2.23 when rewritten by hand: the cost is in the second scan.
- **A runtime filter on two keys together.** `return_reasons` shuffles 29 million rows of which 2.8 million match, and neither key alone drops many.
- **Labels beneath `ROLLUP`**, as in q67, which shuffles 1.1 GB of them; or from the padded side of an outer join.
- **Chains of a join's table in adjacent slots.** A pair of a many-to-many join costs 33 ns, mostly in dependent misses. Laying the chains out would cost about 6 ns for each row of the table.
- A broadcast of up to 256 MiB took `spend_by_demographics` from 3.2 to 2.6 in one run, and left its suite as it was.
