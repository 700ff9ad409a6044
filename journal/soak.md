# A soak, and what grew in it

## The problem
In 41 minutes of dashboards, writes and upkeep, coordinators grew from 165 MiB to 570 and 780. Nobody knew why.

## How it was looked for
`scripts/bench soak` runs such a load. It reports each node's memory, and the requests and listed keys for each statement.
All runs here are single ones, on four cores that tests were using too.

- **A wrong guess: the caches of logs and results.** With both at 1 MiB, a coordinator still gained 10 MiB a minute, against 16.
- **A count of the strings in the heap** found 7 MiB of 100.
- **jemalloc's heap profile** answered it. Build with `--features tikv-jemalloc-sys/profiling`, and set
  `_RJEM_MALLOC_CONF=prof:true,lg_prof_interval:31`. Of 104 MiB after four minutes, about 45 were encoded plans and 13 merged manifests.
  Logs, manifests and footers had about 5 each. No large part lay outside a cache.

So it found no leak, but [caches that kept what commits had superseded](bugs/writes/growth-caches-keep-what-is-superseded.md). The count of
listed keys found [a listing that grew](bugs/cluster/growth-each-sweep-lists-a-days-writes.md).

## After the fixes
| minute | 6 | 12 | 18 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|
| The larger coordinator before, MiB | 175 | 256 | 295 | 314 | 379 | |
| After | 168 | 210 | 289 | 319 | 356 | 320 |
| Keys in etcd before | 946 | 592 | 841 | 1,066 | 1,353 | |
| After | 760 | 232 | 123 | 197 | 210 | 234 |

The second run had an unoptimized build, which lacked the time limit for footers. It is no smaller in the first half hour, and about level from minute 24.

## An hour on a release build
One run of `scripts/bench soak`, on five cores of a machine that builds and tests shared, at a load of 30 to 230 on its 24. All 45,000 statements gave right answers.

| minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| The larger coordinator, MiB | 133 | 175 | 213 | 206 | 231 | 228 | 262 |
| The larger worker, MiB of 1,024 | 46 | 59 | 82 | 96 | 112 | 124 | 136 |
| Keys in etcd | 359 | 577 | 380 | 311 | 758 | 590 | 437 |
| Requests to the warehouse, for each statement | 15.4 | 17.4 | 18.8 | 13.9 | 18.7 | 17.3 | 19.8 |
| Keys listed there | 9.8 | 11.2 | 13.0 | 14.5 | 14.9 | 16.9 | 18.7 |
| Requests to the store | 1.9 | 2.8 | 3.7 | 1.9 | 3.7 | 3.5 | 3.7 |
| Keys listed there | 3.8 | 4.9 | 6.1 | 10.5 | 6.6 | 9.4 | 4.5 |

- **Keys in the warehouse grew steadily**, all of them in the tables' folders of metadata: 3,500 in the first five minutes, and 38,000 in the last. [Their causes](bugs/writes/growth-metadata-is-listed-whole.md) were mended after this run.
- **Coordinators** stayed between 206 and 231 MiB from minute 20 to 50, and rose by 30 in the last ten minutes, in which they also got through the most statements. They are far within their budget, but this does not show that they are level.
- **Workers** grew by about 1.3 MiB a minute to the end. An earlier profile showed footers and partial results. Those caches, and that of table data, are bounded, but an hour of this load does not fill them.
- **Requests** rose by a quarter in the warehouse and doubled in the store, nearly all in the first 20 minutes. The collector looks at a write again whenever it is half as old again, which adds looks with the logarithm of the cluster's age, for a day.
- **Keys in the store** have no trend after minute 10. The notes of writes are listed at up to a thousand for each sweep, in bursts.

## An hour of `b8157cb7`
One run, on four cores that tests were using too. It made 48,000 statements.

| minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| The larger coordinator, MiB | 156 | 195 | 301 | 305 | 311 | 326 | 332 |
| The larger worker, MiB of 1,024 | 45 | 63 | 84 | 102 | 118 | 142 | 164 |
| Requests to the warehouse, for each statement | 15.3 | 17.6 | 19.4 | 20.0 | 21.4 | 21.7 | 21.8 |
| Keys listed there | 9.1 | 9.4 | 9.3 | 9.3 | 9.4 | 9.4 | 9.4 |
| Requests to the store | 1.5 | 2.2 | 3.3 | 3.8 | 4.7 | 4.4 | 4.5 |
| Keys listed there | 3.6 | 4.5 | 5.9 | 5.0 | 5.9 | 4.6 | 7.6 |

Keys in the warehouse are now level. Requests rise until about minute 40, and end well above their start. Coordinators gain under 1 MiB a minute from minute 20, and workers 2, so **neither is shown to level off** within an hour.

## What still grew, by kind of request
The soak now prints its requests by method and folder. Two short runs of a release build gave the causes.

- **All the rise in requests was the repeated look at ended writes.** In ten minutes the listings of their folders went from 0.7 to 3.7 for each statement, and the reads of their notes from 0.25 to 1.8.
  Only an attempt that did not win can write a file late. So the looks at a write that had none now end after three minutes.
- **Workers leak nothing for a query.** With 20 tiles a second and hardly a write, they stayed at 18 to 20 MiB. With writes, partial results gained about 1 MB a minute. The caches of columns and
  delete files had no time limit either. What comes from a file of up to 256 KiB, and a partial result of under a million rows, now goes after ten idle minutes.
  A limit for all entries was not built: an hourly dashboard on a large table would always be cold. The cost that remains is for a table of small files that is read less often than that.

| minute | 3 | 6 | 9 | 12 | 15 | 18 |
|---|---|---|---|---|---|---|
| Requests to the warehouse and the store, for each statement, before | 17.4 | 19.3 | 22.0 | | | |
| After | 14.8 | 18.9 | 17.6 | 17.9 | 18.9 | 17.9 |
| The larger worker before, MiB | 40 | 51 | 59 | | | |
| After | 47 | 54 | 58 | 64 | 72 | 72 |
| The larger coordinator after | 155 | 198 | 211 | 282 | 276 | 288 |

These are single runs on a saturated machine, the second of an unoptimized build. Its store began to fail at minute 20, so **the hour is not shown**, and memory only just levels off.
