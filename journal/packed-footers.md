# A new coordinator and a table of 3,000 files

## The problem
Coordinators are reclaimed all day, and each new one knows no table. A plain Parquet table has no metadata but its
files' footers, and its columns, types and bounds must come from all of them before a query is accepted. An independent check
waited 5 to 21 s for that, often past its client's timeout.

`scripts/bench first-query` repeats it with 3,000 files and a cloud's latency. There were three causes:

- Footers were read 64 at a time **in order**, so each window waited for its slowest request, and one in a hundred takes 200 ms.
- Each read asked for the last 256 KiB of the file, for a footer of about 10.
- Every coordinator did it all again.

## The options
| | |
|---|---|
| Take the columns from a sample of files | Wrong: a column that only one file has would come and go. |
| Ask a peer that has the footers | Not built. When a pool goes, so do the peers. |
| Keep a digest of each table in the store: columns, row groups and bounds | Not built. It would be smaller and quicker to load, but it stores our *reading* of a footer, which can be wrong in a way that outlives the fix, and it must be merged when a file is added. |
| **Keep the footers' own bytes in one object, a *pack*** | Chosen. Each entry names its file's ETag and counts only if a fresh listing shows it. So a pack needs no lock, version or invalidation, and any coordinator may overwrite it. |

Reads now also complete in any order, 256 at a time, and the first read of a footer is sized by those seen lately. A pack
is rewritten once it lacks 64 footers, since fewer cost a single round trip.

## The figures
A busy 32-core machine; the median and range of three runs, in seconds until the query is accepted.

| | 81ccc44 | now |
|---|---|---|
| A bare client lists the files and reads their footers, beside each | 1.62 (1.52 to 2.02) | 1.81 (1.72 to 1.85) |
| No coordinator has queried the table | 6.86 (5.65 to 7.32) | 2.37 (2.29 to 2.80) |
| One that is gone has | 6.32 (6.09 to 7.20) | 0.61 (0.57 to 1.48) |

The slow run with a pack was all CPU, 1.47 s of it where the others took 0.5, on a machine with twice as many threads as cores.

## What is left
Decoding is linear in row groups times columns, and these footers have only 6 by 16. A table of 100 columns will not
make the second. The digest is the next step there. The listing is still one request for each 1,000 files, in turn.
