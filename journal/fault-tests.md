# Hitting a query at a known point

## The problem
A fault test is only worth something if the fault lands in the state that it is about. At test scale a TPC-H query takes
a few hundred milliseconds on a quiet machine and over five seconds on a busy one (our shared machine ran at a load of 60
to 150 on 32 cores). No sleep suits both. Polling the status and then killing is a race that the query often wins, and
then the test passes without having tested anything.

## Options
| option | why not |
|---|---|
| Larger data, so that queries are slow | Only moves the race, and makes the suite slow. |
| Failpoints in the engine | The binary under test is then not the one that ships, and the points go stale as the code changes. |
| Freeze all workers, look, then kill | The freeze is itself a fault, and still races with the look. |
| **Have the store hold a request** | Chosen. |

Workers reach S3 through a proxy, which keeps any request whose path contains a given text waiting. Holding one table file
stops a query in its scan. Holding `/pages/` stops it in its last stage with all else finished. Holding one task's page
and every `/outputs/` lets all readers finish but one while nothing can be saved, which is exactly the state in which a
volatile stage must roll back. The engine sees only a slow store. Every test also asserts that recovery ran, from the
query's profile or a node's counters.

The proxy is 150 lines of Rust with no dependencies, built by `rustc` alone. The benchmarks use it for the store's
latency, so it must not be the bottleneck: a 200 MB object took 0.20 and 0.23 s through it and 0.19 s direct (one busy
machine). A Python proxy would have shared one core among all workers, and Go would have been another toolchain.

## Partitions
Each node gets a network namespace on a bridge, and nftables drops packets at the receiver, so that a sender learns
nothing. The test's own thread moves into a fresh namespace first. So parallel tests cannot collide, a stray retry cannot
reach a real address, and there is nothing to clean up.

## What the tests found
**A worker cut off from its peers, but not from the coordinators, made queries crawl.** Every answer was right, but
queries that had taken 3 to 5 s took up to 167 s, and the test timed out (one busy machine). The owner saw a healthy
worker and kept naming it, and the outputs did get saved so that the store could carry them. But every new reader first
waited out its own timeout on the holder, so each round of a stage's tasks cost up to 2 s. Now a worker remembers for
20 s which peers did not answer. A reader then goes to the store and the owner first, and asks the holder only in its next
round, which is also how it learns that the holder is back. The unchanged test went from failing after 231 s to passing
in 54 s, both at a load of about 100.

**A full disk killed nodes that had nothing on it but their logs.** The machine's disk filled by accident during a run, and
five tests failed. Some of their nodes had aborted: failing to write a log line was itself reported on the same stream
([first-use.md](first-use.md)).

## Tests that the engine outgrew
A test can stop testing without anyone touching it. The test of a panic used SQL that made DataFusion panic, until we began
to refuse that SQL; the sabotage build now panics in a query named `panic`. A test of compression shuffled by `l_orderkey`,
until the planner learnt to do without that shuffle. Both failed rather than passed, because each asserts that the thing it
is about really happened.

## A test that hit by chance
The durability tests run four clients and lose a coordinator in each of three ways. They then required one takeover in
all. CI once saw none, with every answer right. Either takeovers went uncounted, or no lost coordinator had owned a query.

We counted what each fault hit. Of 72, 16 caused no takeover. That is what four clients over three coordinators should
give: (2/3)⁴ is 20%. An independent review then compared the count with the queries that each victim owned, and they were
equal in 24 faults of 24. So the test was wrong. One run in a hundred lost nothing, and six tests share the body: 6% of CI
runs would fail. Worse, half of the passing runs had left one of the three ways untested.

A held store would make the hit certain, but the load would then stand still when the fault comes, and other tests cover
that. Instead each kind of fault is repeated until it has caused a takeover, with every answer still checked.

The same review repeated other tests to measure their margins. One failed a fifth of its runs on a busy machine, and that
was [the engine's fault](memory.md#what-went-wrong).

## Finding races before CI does
Repeating the suite found little: each race showed in one run of hundreds. Three disturbances found most of them.

| disturbance | what it found |
|---|---|
| The test pauses for up to 1.2 s before each fault and after each wait | A trap that the collector sprang, a worker that crashed before the harness saw it ready, and a query that completed between two owners' deaths |
| Waits poll without a pause | A query that waited for its user's previous one, which had ended but still had its place |
| Nodes stall for up to 40 ms around system calls, through `LD_PRELOAD` | A worker that read nothing ahead, because it counted as a laggard |

The last was [the engine's doing](bugs/recovery/faults-idle-worker-beats-late.md).

## Wrong guesses
- I expected the first run of the 99 TPC-DS queries and of the lineage tests to fail in many places. All 167 passed.
- To show that no reader of a 2,000-task stage starts over, I counted lost attempts in the query's profile. A large
  query's profile keeps only a sample of ordinary attempts, and listed none of the lost ones. The test now takes the
  count of finished attempts from the surviving workers themselves.
- A helper returned 0 for a metric that did not exist, so a misspelt name became a two-minute timeout. Counters of
  events now raise an error if they are missing.
