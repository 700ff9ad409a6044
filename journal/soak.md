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
