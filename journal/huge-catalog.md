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
All the time went into parsing Avro with the `iceberg` crate: 35 to 60 µs an entry, most of it in building and resolving a
tree of values with string keys. With one manifest a day that is bearable. But writers merge manifests towards 8 MB, and
then one day means parsing 13.

| option | |
|---|---|
| Cut the file between its blocks, and give the library 64 KiB at a time on four threads | Tried first, because it is 70 lines and cannot misread an entry. It missed the target. |
| Our own decoder, straight into the compact form, on the same parts and threads | Chosen. At first we had shied from it, since a mistake is a missing file. |
| Judge an entry's partition before decoding its statistics | Not built. Avro has no lengths to skip by, so the bytes must be walked anyway, and the cached manifest would serve only that query. |

A cold one-day query, until it is accepted, on a busy 32-core machine. The library's rows are one run each, at a load of
about 140. Ours are the median of three, at a load of 35 to 105, so compare the CPU seconds.

| manifests | | seconds | CPU seconds | coordinator's peak, MiB |
|---|---|---|---|---|
| One day each, 0.4 MB | library, whole | 2.6 | 1.5 | 250 |
| | library, in parts | 1.2 | 1.4 | 186 |
| | ours | 0.17 | 0.19 | 179 |
| 13 days each, 5.5 MB | library, whole | 15.8 | 10.5 | 963 |
| | library, in parts | 6.6 | 8.3 | 344 |
| | ours | **0.35** | 0.59 | 293 |

The decoder reduces the writer's schema to shapes, marks the fields that we need, and steps over the rest. A column's bounds
stay slices of the block until they become one array. The library still parses the header's table schema, single values and
the list of manifests.

Two things showed once parsing was cheap:
- The pruner judged the partition of each of 142,000 files, though there were 13 partitions. Judging each once took the warm
  query from 0.29 CPU seconds to 0.11.
- A scan had 16 manifests under way whatever their size, and refusing a query on the whole table peaked at 1,825 MiB. It now
  has at most 16 MiB of them, and that run peaked at 1,221.

## How we know that it reads the same
The library is the oracle. A test writes random manifests in all three format versions and four codecs, with a column of
every type, fields and unions in any order, missing ids, unknown fields and arrays in sized blocks. Both readers must give
the same entries and bounds: 2,000 seeds agreed, and the test keeps 500. Another flips bits and cuts files short. It found
one difference, in a negative count under a repeated key, where we now do as the library does.

Once, we also compared them on the manifests in the test data of DuckDB's Iceberg extension, which other programs wrote.
Of 133, they agreed on 131. The library refused one for a null where it wanted a number. The last was a wrong answer.

## The oracle was wrong
That manifest's partition was called `redpanda.timestamp_hour`. Avro allows no dot in a name, so writers change it, and
leave the field id to say what it is. The library matches by name, and takes a field that it does not find for NULL. So we had
been reading every partition called `ship-to` or `2nd leg` as NULL, without an error. That put NULLs in results, and ruled out
files that a filter needed. Every partition in our tests had a plain name.

The decoder looks for the name and then for the id, and refuses a manifest in which it finds neither.
`test_a_partition_keeps_its_values_whatever_its_name` fails on the old code.

## What is still weak
- Memory is bounded for each scan, by refusing more than 500,000 files, and not for the coordinator. Thirty days, 329,000
  files, peak at 1.1 GiB. Several such queries at once add up.
- While such a query is planned and cancelled, the slowest small query beside it took 0.24 to 0.42 s in four runs of six,
  against 0.05 s beside nothing. We have not found which step holds it up.
- A filter on nothing but an unpartitioned column parses all 16 million entries: about a CPU minute, by the rate above.
