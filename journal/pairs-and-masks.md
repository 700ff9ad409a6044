# Distinct counts by pairs, CASE by masks, and four slow-downs that did not show

## The problem
We took [0.69 to 0.99 of the best peer's CPU](tuning-on-a-quiet-machine.md), where the aim is 0.5. Profiles of a release build of `8595d071` were flat. In TPC-DS, gathers of all kinds
had about 14% and no other function over 5%. In TPC-H, Snappy had 15% and reading files 7%. So each change here mends one common shape of query, and **none brings a suite near its target**.

Figures are CPU seconds of all nodes, on two workers of three cores, with caches and reuse off. Each is the best of two to nine runs in turn, on SF10. The machine had 32 cores and a load of 200 to 1,000, and no
counters of instructions. Equal runs differed by up to half. The new code was a dev build with the operators' crates optimized. No suite was timed as a whole, and no release build of it.

## What each change gained
| change | compared | query | before | after |
|---|---|---|---:|---:|
| Distinct texts, dates and decimals of many groups go into the table of pairs | The release build, with and without `compact_count_distinct` | Two distinct counts of texts for each customer | 9.14 | 3.45 |
| | | `suppliers_per_order` | 6.59 | 4.64 |
| `choice_by_masks` | By its switch | `discount_depth`, which groups by buckets of computed prices | 5.57 | 1.89 |
| | | `data_quality`, `stock_value`, q43, `carrier_scorecard`, `late_shipments` | | 0.88 to 1.20 of before: noise |
| That, and decimals are compared in 64 bits | The old release build with the new dev build | `discount_depth` | 3.43 | 1.48 |
| | | `overpriced_lines`; `data_quality` | 0.92; 0.93 | 0.75; 0.75 |
| A dictionary of numbers is tested once if its row group repays that | By the switch `dictionary_filter`, which these did not reach before | A count of `store_sales` for 1% of the items; for 20%; for a range of them | 0.19; 0.25; 0.13 | 0.16; 0.22; 0.11 |
| `any_value`, `first` and `last` compare no empty ranks | Not timed by itself | `any_value` for 100,000 groups | 54% of the samples | |

**Distinct counts.** A rule gave such counts to our own `count_distinct`, which once beat DataFusion's object for each group. The workers' table of pairs [came later](encoded-columns.md), and the rule kept them from it.
The rule now applies only where that table cannot: to floats and nested values, and beside a call that leaves the grouping to DataFusion.

**CASE.** Only a choice among columns and constants, by plain comparisons, had escaped DataFusion's copying and splicing. Now cheap conditions and branches are computed for all rows, in 64 bits, and constant texts become codes.
That needs no proof that they cannot fail: if one does, the batch is computed again as it is written.

**Dictionaries.** The verdicts on a dictionary were already kept for its row group, but the rule still asked whether one block of 131,072 rows repaid them. So it left out dictionaries of over 32,768 values, such as that of the items' keys.

**Empty ranks.** `memcmp` was called for two empty slices in each row, and took about 100 ns (calculated). Probably that is the processor's slow path for a masked load from an address that is not mapped.
Only the release build shows it: the dev build had no such samples even before the change.

## The slow-downs that did not show
On the quiet machine, four queries of TPC-DS had been dearer than in `e79e07d1`. Here both release builds had the same stages for them, scanned the same bytes, and took about the same:

| `8595d071` / `e79e07d1` | q37 | q29 | q25 | q16 |
|---|---:|---:|---:|---:|
| The quiet machine's medians, of `be90a46f` | 1.7 | 1.45 | 1.3 | 1.2 |
| Two workers of three cores | 0.90 | 0.86 | 0.98 | 1.03 |
| Three of four, as there | 0.89 | 0.92 | 0.88 | 0.83 |

**Their cause is not known.** They ran here by themselves and from memory, and there within the whole suite. A cost that needs idle cores would not show under this load.

## Tried without gain
| | result |
|---|---|
| jemalloc's `tcache_gc_incr_bytes` at 16 MiB; and with that, threads that keep blocks of up to 2 MiB | The allocator had 3.0% and 3.3% of the samples of 38 TPC-DS queries, against 3.4%. |
| `top_n_threshold` through joins, written by hand for `largest_returns` | 4.9 against 6.0. The first pass must still join all rows. |

## What is left
- **q75 scans five years for two.** Both mentions of its CTE begin with the same join of sales and items, so that is shared, and a shared subplan takes no runtime filter of dates.
  A subplan that only streams rows could be repeated while its readers' shares add up to less than one.
- `distinct_in_sets` puts each value into a table for each set, before the shuffle and again after it. `histogram_by_group` and `c25_many_sums` are as they were.
- A pivot by a small table's column spends a tenth in fetching its conditions' bits by code, one at a time.
- `SELECT 1` takes 7 ms, of which 6 are the coordinator's. In `e79e07d1` it takes 8.
- `lz4_flex` is [still 0.13](fresh-queries.md#the-shuffles-lz4).
