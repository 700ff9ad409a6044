# The base: DataFusion's operators under a scheduler of our own

## The problem
Holdfast has to hand a running query from one coordinator to another, move data off a machine that has been given
notice, and serve result pages that survive both. We did not want to write a SQL parser, an optimizer, a Parquet reader
or a hash join to get there.

## Options
We built none of the rejected ones. They were judged from their source and their issue trackers.

| base | what it gives | why not |
|---|---|---|
| Trino | A mature planner, and task retry over a spooled exchange | One coordinator, whose query state lives in its heap. Its plug-in points do not reach scheduling, so takeover means forking the core. A JVM worker starts slowly, and this fleet replaces 25 workers a minute. |
| Spark | Lineage, and decommissioning | The driver cannot be replaced. A lost input fails the whole reading task. |
| Ballista | A running cluster on DataFusion on the first day | We would replace its execution graph, state, shuffle locations, RPCs and client protocol, which is most of it, and be held to its DataFusion version for the rest. |
| datafusion-distributed | Good planning rules, fast streaming exchange | Nothing is kept, so any loss fails the query. |
| **DataFusion alone** | SQL, operators, Parquet | We have to write distributed planning ourselves, and each project above has shipped wrong answers there. |

## The choice
DataFusion 56.1 from the published crates, with no fork. We pay for the risk in the last row in three ways:

- A task is a complete single-partition plan, decoded afresh for each attempt. No operator ever has a sibling partition
  on another machine, which is where most of the known wrong answers come from.
- Only operators on an allow-list are split over tasks.
- Answers are compared with DuckDB's, an engine that shares no code with ours.

## Two departures from the first design
**Framed TCP instead of gRPC between nodes.** A link is an HTTP/1.1 upgrade on the node's one port, carrying
length-prefixed `postcard` frames. The messages are then the very Rust types that the scheduler matches on, with no
second schema to translate from, and the build needs no `protoc`. The price is that the encoding has no room for
change, so nodes of different `ENGINE_VERSION`s refuse each other. We wanted that anyway: two versions of a partition
hash in one query would be a wrong answer. We did not measure gRPC.

**A log for each query instead of a record that is rewritten.** See [ledger.md](ledger.md).
