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

So it found no leak, but [caches that kept what commits had superseded](bugs/growth-caches-keep-what-is-superseded.md). The count of
listed keys found [a listing that grew](bugs/growth-each-sweep-lists-a-days-writes.md).

## After the fixes
| minute | 6 | 12 | 18 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|
| The larger coordinator before, MiB | 175 | 256 | 295 | 314 | 379 | |
| After | 168 | 210 | 289 | 319 | 356 | 320 |
| Keys in etcd before | 946 | 592 | 841 | 1,066 | 1,353 | |
| After | 760 | 232 | 123 | 197 | 210 | 234 |

The second run had an unoptimized build, which lacked the time limit for footers. It is no smaller in the first half hour, and about level from minute 24.
That is too short to prove that it stays level: a run of an hour on a release build has not been made.

## What still grows
- The keys listed in the warehouse rose from 9 to 17 for each statement in the second run. Its tables had 4,670 metadata files, which are now kept for a day. Their listing is the likely cause.
- The keys listed in the store rose from 3 to 8, where they had risen to 16.
- Workers grew from 45 to 112 MiB, of 1 GiB. A profile showed footers and partial results, whose caches are bounded.
