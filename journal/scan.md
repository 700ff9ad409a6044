# The scan, and a cache of decoded columns

The design was reconstructed from the code and its history (61641f4); the measurements that led to it were not kept. The
figures are new, from 8 workers of 2 cores on a busy 32-core machine.

## The problem
Most of a simple query is decompressing and decoding Parquet, and dashboards decode the same weeks again and again. Reusing
results is no answer, since parameters vary. We also cannot use DataFusion's reader as it is: its splits lose the file's version
on the way to a worker.

## What to cache
1. **The file's bytes.** Small, and it saves the store's latency, but none of the CPU.
2. **Arrow arrays.** No decoding, but 16 bytes for a decimal or a short string that is stored in one.
3. **Codes of one, two or four bytes**: an offset from the block's least value, or a place in its dictionary. Built.

Codes can be read at any row, so only rows that pass the filters are widened. A filter on a column with few values is evaluated
once for each value, and rows are then tested by their codes. A column that was only partly wanted is cached as it was fetched.

| TPC-H SF10, CPU s on a later pass | `--cache-memory 1MiB` | default |
|---|---|---|
| q01, mostly arithmetic | 7.7 | 5.3 |
| q06 | 2.2 | 0.2 |
| q12 | 2.7 | 0.3 |
| q19 | 3.3 | 0.3 |

It is a large part of why we keep up with DuckDB, which decodes the files for every query. It helps even on the first pass over
TPC-H, since later queries read the columns of earlier ones. Data that is read once, or that is far larger than the fleet's
caches, costs what the left column says.

Filling it is not free: in a profile of the first pass, 22% of all CPU was the kernel clearing fresh pages, against 5% for Snappy.

## Finding the cache again
Tasks are cut by the stored size of all columns, so that every query cuts a table alike, and each prefers the worker that its
first row group hashes to.

That fails for a one-task query, whose range starts anywhere: each row group ended up on several workers. Such a task now goes by
its 128 MiB stretch of the file. 600 random ranges of about four row groups, in files of 150 MB, read 251 MB instead of 824. On the
freight tables, whose files have only a few row groups, it changed nothing (676 against 646).

Row groups are dealt in runs, unless a runtime filter may leave just one stretch of a sorted table. Then they are dealt in turn,
or one task would get all the work.

[cold-workers](cold-workers.md) tells what happens when the worker with the cache is reclaimed.
