# The console

## The problem
"Why was my query slow?" has new answers here: a notice, a lost worker, a takeover. The coordinator that saw them is
probably gone by the time that someone asks.

## Decisions
**It is a client like any other.** The page is static, and gets all its data from the public API with the user's token.
So it looks the same on every coordinator, but for [its first page](#the-first-page), and has no permissions of its own to get wrong. History comes from the ledger,
and a query's profile is stored when it ends. The test reads a timeline from a coordinator that started after both of
the query's owners had died.

**No framework and no build step.** About 700 lines of plain modules are compiled into the binary. A bundler would have
made Node a requirement of `cargo build`. Text only ever becomes a text node, and the content policy allows nothing
remote or inline.

**Amber and red mean churn and failure only.** No stage is drawn in them, so a calm query has none, and the cost of a
troubled one shows at a glance.

**A profile is bounded.** It keeps 2,000 unusual attempts and an even sample of up to 2,000 ordinary ones. The browser
draws 40 workers, those that something happened to first.

## The first page
It used to be the list of queries, on which a saturated fleet looked like an idle one. Now it is twelve charts over time.

Their history had three possible homes. We built only the last, and did not measure the others.
- *The browser*, polling `/v1/cluster`: it has no past when the page opens, which is when an operator needs one, and each poll
  grows with the workers.
- *The ledger*: it would outlive coordinators, but puts steady writes on the one service that every query waits for.
- *Each coordinator's memory.* Workers already tell every coordinator their load, and heartbeats carry the backlog, so no message
  changed. A sample a second is added to the present step of three periods of 120 steps, and so is each query as it ends.
  Latencies are kept as histograms, because percentiles of steps cannot be added up to that of a day.

Four workers ran 251 queries on a busy 32-core machine, through a notice and a kill. The page's p95 was 236 ms for dashboards and
12.3 s for ad hoc queries; their statuses gave 226 ms and 11.9 s. With all 360 steps filled with made-up figures the answer is about 230 kB,
whatever the size of the fleet. The first screenshots had waiting tasks on the chart of slots, and both classes on one chart of
latency. The larger line flattened the smaller each time, so each now has its own.

The price is that the history dies with its coordinator, and that latencies cover only the queries that it owned. Each chart says
which it covers. Money is cores times time, not the sum of queries' bills: idle cores are paid for too.

## Operators
DataFusion's own metrics would have been free, but our operators have none, and its times leave out what an operator does between its timers.
So each operator is wrapped once its plan is final. Polls nest, and the thread knows whose it is in: the time less that of the polls within, and each
reservation that is made meanwhile, go to that operator. It is two readings of the clock for each batch. The thread's CPU clock would be a system
call each time, so on an overloaded machine these times exceed the stage's CPU.

Memory is what an operator reserves. What the allocator sees would be truer, but a batch is allocated by one operator and freed by the next.
A broadcast's rows are shown, and its hash table is not. A task's report carries its list, and the owner adds it to the stage's and drops it.

## At the customer's size
`scripts/bench console` runs 38,000 queries on etcd, and opens each page in Chromium. It has four real workers. The browser is given a fleet of 2,500 copies,
and a profile with as much as one can hold, so what the coordinator needs to list so many workers is not measured. We first tried 2,500 real processes on 32 cores.
That kept the machine busy and had not finished in 330 s, and we did not find where the time went. One run on a very busy machine:

| page | drawn after | then the browser works |
|---|---|---|
| The first | 0.4 s | 8 ms a second |
| Queries, of which the request takes 26 ms | 0.6 s | 10 ms a second |
| An ended query with 6,000 attempts | 1.0 s | not at all |
| The fleet | 1.0 s | 195 ms a second |

The fleet's screenshot was 17,000 pixels tall, with 50 rows for each of eight pools. The pools now share 50 rows, and a worker that is set aside always has one.
That page is a quarter as tall, and took 0.3 s and 60 ms a second, in a run in which the other pages took half as long too. The list of queries shows,
and filters, only the latest 200.

## What it gives up
Events of single tasks stay out of the ledger, which is why a query costs only a handful of writes. So a timeline dies
with its owner, and the successor's starts at the takeover. The counts survive. A coordinator with a notice could pass
its timeline on; that is not built.

A bar starts when its attempt is sent, not when it runs, so a worker with one core shows two lanes.
