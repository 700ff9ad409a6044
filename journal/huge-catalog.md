# Planning on 16 million files

## The problem
The customer's 4 PB are about 16 million files. A query on one day must start within 2 s, and planning a huge query must
hold up nobody else.

`scripts/bench huge-catalog` makes such a table as metadata only: four years, partitioned by day, 10,959 files a day with
statistics for eight columns, 600 MB of manifests. Only the last day's files exist. pyiceberg encodes one entry for each
day, and the others are copies of it with new names and bounds, which takes seconds.

## What was right already
Pinning a snapshot reads only the list of manifests, whose partition ranges rule out all but one. Estimates come from a
sample of at most 512 KiB. Planning has threads of its own for each class. A parsed manifest is cached in a compact form.

## The bottleneck
All the time goes into parsing Avro: 35 to 60 µs an entry, most of it in building and resolving a tree of values with
string keys. It ran on one thread for each manifest, and held the whole manifest's trees at once. With one manifest a day
that is bearable. But writers merge manifests towards 8 MB, and then one day means parsing 13.

| option | |
|---|---|
| Our own Avro decoder, straight into the compact form | Probably ten times faster. It would have to follow three format versions and every writer's schema, and a mistake is a missing file. Not built. |
| Cut the file between its blocks, and give the library 64 KiB at a time on four threads | Chosen. 70 lines that know only Avro's framing. |

A cold one-day query, until it is accepted, on a busy 32-core machine (load about 140), one run each:

| manifests | | seconds | CPU seconds | coordinator's peak, MiB |
|---|---|---|---|---|
| One day each, 0.4 MB | whole | 2.6 | 1.5 | 250 |
| | in parts | 1.2 | 1.4 | 186 |
| 13 days each, 5.5 MB | whole | 15.8 | 10.5 | 963 |
| | in parts | 6.6 | 8.3 | 344 |

So the 2 s are met with daily manifests, and missed, on that machine, by the first query after a manifest of 13 days was
written. The next finds it in the cache. If that matters, the decoder is the next step.

## What is still weak
- Memory is bounded for each scan, by refusing more than 500,000 files, and not for the coordinator. Thirty days, 329,000
  files, peak at 1.0 GiB. Several such queries at once add up.
- That refusal comes only after 500,000 entries have been parsed, because a filter might yet rule them out.
- A filter on nothing but an unpartitioned column parses all 16 million entries: ten CPU minutes or more, by the rate above.
