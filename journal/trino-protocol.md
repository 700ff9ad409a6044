# Trino's protocol over durable pages

## The problem
Analysts use drivers, not `curl`. We needed a protocol with stock clients, in which the client can outlive the server
that runs its query.

## Options
Only the last was built. The others were judged from their specifications and their clients' source.

| protocol | why not |
|---|---|
| PostgreSQL's | A result is a stream on one connection. If that breaks, the client has no way to say where it was. |
| Arrow Flight SQL | Better types and speed, but a broken stream starts over, and fewer tools speak it. |
| Drivers of our own | They could fail over properly, but nobody has them installed. |
| **Trino's** | The client follows a chain of URLs that the server chooses, one for each page. |

## How it maps
A `nextUri` is `/v1/statement/{query}/{page}` and nothing more. Trino keeps a cursor for each client and replays only
the latest page. We keep none, so any coordinator answers any URL any number of times, with the same code that serves
our own API. Prepared statements and session properties travel in the client's headers already.

The clients retry very little: Python's three times within 0.6 s, and the Java ones treat 429 and 500 as fatal. So we
never tell them of trouble that will pass. While etcd or the store is away they get an ordinary document without rows
that points at the same page again. A submission has no key by which to repeat it, so the coordinator picks the id and
does the repeating itself, for 20 s.

Parameters are bound as text, at the `?` tokens that the SQL parser's own tokenizer finds. So the ledger holds one
self-contained statement, and nothing after the front end knows of parameters.

## The front door
These clients never try a second address, so the node that they talk to has to stay. There are at most three such
machines, and they must not become the one coordinator that limits the fleet. A `--stable` coordinator therefore passes
each submission to a spot coordinator at random, and keeps it only if that fails. That is safe, because only one
acceptance can be written under an id.

Measured on a busy 32-core machine with etcd: 200 runs of a 92-task query through one stable coordinator, three times.

| | queries that it owned | its CPU for each query |
|---|---|---|
| alone | 200 | 27 to 30 ms |
| with two spot coordinators | 0 | 9 to 10 ms |

The first figure grows with a query's tasks, and the second only with its duration and its result. By arithmetic, not by
measurement, a burst of 120 dashboards a second takes 1.2 cores across the doors.

What does load a door is rows. Serving 1.8 million rows of `lineitem` took 3.3 to 3.5 s of its CPU as Trino's JSON,
and 0.4 to 0.6 s as Arrow pages. That is half a million rows a second for each core. Large exports should use our own
API; Trino's spooling protocol would let clients fetch from the store, and is not built.

## Trino's SQL
Speaking the protocol invites Trino's SQL. We accept a spelling only where a template gives exactly the same meaning
(`sql/src/dialect/shorthand.rs`), since a function that is not found is better than one that is nearly right. So `date_diff` has
no months. Where DataFusion has the same name with another meaning we left it, and
[list it](../docs/sql.md); a test runs that list.

## Wrong guesses
- `LIKE` has no escape character in Trino or DuckDB, and always the backslash in Arrow. We first translated only
  patterns with an `ESCAPE`, which left `'a\%'` with another meaning.
- Java's clients take the result of `USE` from the last answer alone. When we began to end every statement at a link, they
  silently ignored it, and the test did not notice, because it named the default schema.
- We named unsigned 64-bit integers `decimal(20,0)`, the smallest type that holds them. But nearly all come from
  `rank()` and its kin, so our API called every rank a decimal while Trino's clients were told `bigint`. Both now say
  `bigint`.
