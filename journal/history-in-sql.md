# A month of statements in SQL

## The problem
`system.runtime.queries` had the latest 10,000 queries, 240 bytes of each text, and no refusal. At 1,000 queries a second a month
is 2.6 billion rows, so a coordinator can neither hold nor scan them. And a sum of prices is wrong if one row comes twice.

## Options
Only the last was built. The figures of the others are calculated.

| option | why not |
|---|---|
| The coordinator reads the archive's summaries into literal rows | One hour is 3.6 million rows. |
| Workers scan the summaries | Up to 1.3 million objects a month, with no columns. A batch may be written twice, and refusals are not in them. |
| Workers scan the audit log | Texts are cut, and each query would have to remove the repeated lines by a shuffle. |
| A Parquet file for each batch, merged without a manifest | Two merges of overlapping ranges leave no set of files that has each row once. |
| **An inbox of audit lines, folded into hourly Parquet files under one manifest** | It costs one more write for each object of the audit log, and two for each round. |

A repeated line has the same end as its first copy, and lines arrive about in the order of their ends. So the bounds of `end` nearly always
leave one file to check. Those of `created` would not, because one long query stretches them over its whole hour.

Each user's rows are chosen by a view behind the barrier that other views have, so no new operator had to be trusted. The price is that
users other than admins get no `EXPLAIN` and no text of errors there.

## Figures
A debug build on four cores of a busy machine, with the store on disk, one worker and an admin's queries. The lines were generated: one hour at 1,000 a second,
from 600 users of uneven activity, in 300 shapes of query with random constants. The fold ran once.

| | |
|---|---|
| Folding 3.6 million lines | 127 s of CPU, which is 3.5% of a core. The coordinator's peak was 266 MiB after 120,000 lines, 300 MiB after 1.1 million, and no more at the end. |
| In the store | 14 files and 235 MB, or 65 bytes a row |

For the queries, the manifest was given 719 more hours of entries, 10,080 files in 2.4 MB. Those files did not exist, so a query that pruned badly would have failed.
**A scan of a whole month has not been run.**

| query | seconds in three runs |
|---|---|
| Count the hour's rows | 0.30, 0.10, 0.09 |
| The hour's price by tag | 0.68, 0.11, 0.07 |
| One user's latest statements with a word in their text | 1.42, 0.11, 0.10 |
| Count a nearly empty hour | 0.09, 0.08, 0.09. With 2,880 files it was 0.04, so reading the manifest is most of it. |
