# Exports: a coordinator's memory should not follow the result's size

## The design
Workers write pages straight to the store, each task one object with an index at its end. A coordinator only copies a page
from the store to the client. A client asks for one page at a time, so the store's latency would be paid for each; the
coordinator therefore fetches up to 32 MiB ahead of a reader, and 96 MiB for all together. The window is in bytes because
one of a few pages does nothing for small pages (0ce4bea).

Ten million rows leave at 8.7 million a second, or 5.6 million if sorted (quiet 32-core machine, a folder as the store,
`scripts/bench export`). The target was 2 million.

## The surprise
The coordinator grew by 278 to 357 MiB for those 819 MiB, ten times its window. Was that flat? We read the same result six
times over, and noted how much its peak had grown after each (busy 32-core machine):

| pages read ahead are kept in | after 10 million rows | 20 | 30 | 40 | 60 |
|---|---|---|---|---|---|
| a `moka` cache | 234 MiB | 283 | 339 | 339 | 339 |
| **a plain map** | 188 | 219 | 233 | 252 | 252 |
| a plain map, with one arena in the allocator | 182 | 182 | 183 | 183 | 183 |
| a plain map, and freed memory given back at once | 119 | 119 | 129 | 129 | 130 |

It was flat already, but high. The cache frees what is removed from it only some time later, and each page is 5 MB, so it
was replaced by a map. We had guessed that this was all of it, and it was a quarter. Half of the rest is freed memory that
the allocator keeps for ten seconds. We left that alone, since planning would pay for giving it back at once.
