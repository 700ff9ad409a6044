# The cliffs of scalar functions

## The problem
Races against DuckDB found ordinary calls that took two to six times its CPU. Profiles gave one cause for each, listed below.

## Figures
CPU seconds of whole queries from `bench race cliffs`, `web-log` and `functions`: one worker of four cores, caches off, medians of three runs in turn.
The machine was heavily overloaded, and figures moved by up to 40% between races, so only large ratios count. The changes were not built one by one.
Each query was chosen to stress one of them, but the first applies to every kernel.

| change | cause | query | before | after | DuckDB |
|---|---|---|---:|---:|---:|
| Once for each distinct row | 31 values, 18 million calls | `few_values` | 1.61 | 0.37 | 0.33 |
| JSON tokens in whole words | Stalls on copies of tokens | `repeated_path_once` | 3.04 | 2.22 | 2.10 |
| That, and one pass for all paths | A parse for each path | `repeated_path` | 8.28 | 4.06 | 3.02 |
| A table of byte pairs for case | A search of Unicode's table for each letter | `c34_any_case` | 17.53 | 6.03 | 13.59 |
| An index of a zone's offsets | A search of its transitions for each row | `one_zone` | 0.54 | 0.31 | 0.86 |
| That, and names parsed once a batch | Two searches for the name in each row | `zone_of_row` | 2.66 | 0.54 | 1.07 |
| Patterns of fixed width, written | A dispatch for each item | `format_time` | 3.28 | 1.59 | 1.99 |
| The same, written and read | Each field was set through the calendar | `parse_time` | 9.20 | 2.58 | 2.94 |
| Digits read and written inline | A call for each number | `cast_time` | 4.53 | 3.59 | 2.66 |
| Runs without NULLs, and a shorter calendar | Calls to read and to push each row | `time_fields` | 2.17 | 1.43 | 0.72 |
| `split` by `memchr` | A two-way search for one byte | `split_count` | 4.45 | 2.42 | 1.80 |
| `LIKE` over whole buffers | A search for each row | `c17_contains` | 1.73 | 1.72 | 3.08 |
| Groups of a match without allocating | An allocation for each match | `c24_hosts` | 7.84 | 8.54 | 6.72 |

## Once for each distinct row
| option | why or why not |
|---|---|
| Dictionary arrays from the scan | Every operator must learn them. They miss plain pages, and values that repeat after a join or another function. Not built. |
| A plan rule that wraps costly expressions | It needs a cost for each function and an estimate of distinct values, and hides the expression from other rules. Not built. |
| **Each call times both ways on its own batches** | Chosen. It works in filters and lambdas too, and changes no plan. A chain of calls finds its distinct rows again at each step, for a few nanoseconds a row. |

The kernel sees the first row with each value, in order. So it meets no value that the batch lacks, and fails with the same first error.
The slower way is tried again when that costs a 64th of the time spent since. The lesser of the last two timings counts, since one batch may compile a
pattern or lose its core. Nested arguments are always computed row by row, and nothing is remembered between batches.

## JSON paths
A rule merges the constant paths that one projection or aggregate reads of one column. A hidden index of the last batch would also have served filters,
but holds memory that nothing accounts for, and was not built. A filter's paths are still read one by one.

## Wrong guesses, and what is left
- Inlining the JSON reader gained nothing by itself (2.84 before, 3.01 after). Most samples sat on 16-byte copies of a token just after a store of one of its bytes.
- **`LIKE` and `regexp_extract` show no gain in their queries.** Decompression dominates `c17_contains`. In single runs, three words (`c36_any_word`) went from
  2.14 to 1.81, and `c24_hosts` from 7.70 to 5.73 while DuckDB's fell as much. Both need a quiet machine.
- `small_arithmetic` (0.38, 0.37) and `c33_minutes` (0.90, 0.87) did not move. Integer arithmetic already ran over whole buffers.
- `year`, `month` and `day` of one timestamp each convert it again, which leaves `time_fields` at twice DuckDB's CPU.
