# Ordinary scans did many times the work that was needed

## The problem
A race on the web log found five shapes of scan that took 1.3 to 32 times DuckDB's CPU. Each query of `python -m bench race cliffs`
below has one main cause, so its row is roughly that change's gain by itself. The changes were not built apart.

Figures are medians of three runs in turn, on 8 cores with the caches off. The machine was overloaded: one build's `wide_few_rows`
took from 0.75 to 4.3 CPU seconds, and in the worse runs mostly in the kernel, zeroing fresh pages.

| CPU seconds | before | after | DuckDB | change |
|---|---:|---:|---:|---|
| `one_field` | 2.31 | 0.19 | 0.04 | A struct's field is a column |
| `filter_order` | 18.5 | 4.1 | 14.4 | Filters run by cost |
| `filter_before_keys` | 18.4 | 2.6 | | Runtime filters do too |
| `list_filter` | 4.5 | 1.4 | 1.2 | A window converts only its own elements, and nested text is decoded as views |
| `wide_few_rows` | 2.6 | 1.1 | 0.7 | Only the rows that passed are decoded |

## Fields of structs
| option | |
|---|---|
| A struct with fewer fields, by a mask of leaves | Not built. Each set of fields would be another entry in every cache, and a filter on a field would stay a call that no bound or code helps. It would reach structs within arrays. |
| **Each field is a column** | A file numbers its subfields after its top-level fields, so the caches' keys, page indexes and dictionary codes serve unchanged. One rule, before all others, moves the reading of a field down to the scan. |

A subfield's count of NULLs in a footer is not used, since a writer may leave out the rows whose struct is NULL.
Still read whole: structs within arrays and maps, and those that leave a materialized CTE or a view's barrier. Iceberg's manifests
do not yet prune by a subfield, and the planner has no statistics for one.

## The order of filters
Filters are sorted by time for each row dropped. A task has only about ten blocks, so learning from a first block in the written
order would keep a tenth of the cliff. Each filter is therefore first tried on 1,024 rows, or on its dictionary.

Time is wall time, so one measurement may raise a cost only by half. Decoding is not counted: a filter that runs late would be
charged a whole block for a few rows, and never come forward again.

**A wrong guess:** that a filter which cannot fail may run on any row. Its *column* can fail, on a stored value that does not fit
the table's type. So a block that fails is filtered again as written, and only that run fails the query. The reverse,
such a value in a row that a later but cheaper filter drops, was [mended later](bugs/tables/tables-unreadable-value-in-a-dropped-row.md).

## Only the rows that passed
| option | |
|---|---|
| Arrow's decoder with a row selection for each block | Not built. Its selection is fixed when it is made, so each block would decode the dictionary again. |
| **Copy the rows' stored bytes into a new page** | Arrow's decoder reads that page, as it does [a dictionary](decoding.md), so no type has a second meaning. Other encodings, booleans and nested columns are decoded whole. |

The thresholds, one row in 8 for plain text and in 32 otherwise, are calculated and were not tuned. Fuzzing against Arrow's decoder
found one difference, for a definition level above the greatest. Such a page now goes to that decoder.

A narrow range now also makes a scan fetch its other columns late. That took a test's fetched bytes from 85% of its table to under
15%, but gained no CPU on local files (0.77 against 0.75).

## What gained nothing that could be measured
Snappy's output is no longer zeroed, and wide integers that no cache will keep are not packed. In profiles of TPC-H q6 and q12,
packing lost about 110 of 5,000 samples and `memset` 20, but `memmove` gained 100. Five queries of TPC-H together took 0.97 of the
CPU before, within the noise: q17 and q19 took 0.85, and q6 and q12 1.15. Seven more runs gave 1.04 for q6 and 0.99 for q12.
All figures here are from before a filter's first trial used its dictionary.

Arrow's decoder already checks UTF-8 in bulk, breaking only at values of 128 bytes or more, so that was left alone.
