# How much to save: five settings

## The question
An output that exists only in a worker's memory costs nothing, and is lost with the worker. One in the store costs an
upload, and mostly nobody will need the copy. `--durability` keeps all five answers, so that they can be compared.

| setting | what it does |
|---|---|
| `restart` | Any loss starts the query again. The yardstick. |
| `lineage` | Runs again just the tasks whose outputs are lost and still needed. |
| `drain` | Also saves a worker's outputs when it has a notice. |
| `write-through` | Saves every output before its task counts as finished, as Trino's fault-tolerant mode does. |
| `adaptive` | `drain`, and saves in the background what has been kept long enough ([when-to-save.md](when-to-save.md)). |

## The numbers
All **simulated**, in seconds, as medians over seeds. [speed-until-0.2.md](speed-until-0.2.md) has real processes. In the
last two tables `adaptive` is from commit `fbb0175` and the others from `80c9231`; the rule for background saves changed
in between.

**One loss.** A query with several shuffles on 8 workers, one of which is hit halfway (`one-loss.txt`).

| | calm | 5 s notice | kill | GB uploaded when calm |
|---|---|---|---|---|
| `restart` | 20.6 | 38.3 | 33.5 | 0 |
| `lineage` | 20.6 | 24.7 | 24.1 | 0 |
| `drain` | 20.6 | 22.2 | 24.1 | 0 |
| `write-through` | 22.2 | 23.9 | 24.2 | 3.6 |
| `adaptive` | 20.6 | 22.2 | 24.1 | 3.1 |

**A ten-minute query** on 200 workers, with `brief` from the middle of its scan on (`drain.txt event=brief within=1h`).

| | calm | `brief` | ratio | tasks run again, of 7,220 | GB uploaded under `brief` |
|---|---|---|---|---|---|
| `restart` | 627 | not within an hour | | 81,365 | 0 |
| `lineage` | 627 | 981 | 1.56 | 901 | 0 |
| `drain` | 627 | 686 | 1.09 | 112 | 26 |
| `write-through` | 633 | 640 | 1.01 | 5 | 440 |
| `adaptive` | 627 | 635 | 1.01 | 4 | 440 |

**The mix** on 200 workers, p95 when calm and under `harsh` (`mix.txt`).

| | dashboard | ad hoc | long | attempts again, per task | GB uploaded when calm |
|---|---|---|---|---|---|
| `restart` | 0.46, 0.63 | 12.3, 538 | 80, unfinished | 8.7 | 0 |
| `lineage` | 0.46, 0.59 | 12.3, 35.1 | 80, 1,062 | 1.24 | 0 |
| `drain` | 0.46, 0.49 | 12.3, 19.3 | 80, 169 | 0.066 | 0 |
| `write-through` | 0.54, 0.56 | 12.4, 16.6 | 84, 97 | 0.007 | 2,437 |
| `adaptive` | 0.47, 0.47 | 12.6, 15.7 | 83, 95 | 0.009 | 1,956 |

## The choice
`adaptive` is the default. It is as good as `write-through` under churn, and does not put the store's latency into every
stage of a short query: write-through costs a calm dashboard 16% and the 20-second query 8%.

- **One loss tells the settings apart very little.** A benchmark that kills one worker would have chosen `lineage`. Under
  steady loss its rebuilds are lost in turn, and the long class is 13 times slower.
- **`drain` is most of the way, for 6% of the bytes.** What it misses is the fifth of the workers that go without a
  notice. Under `brief` it kept the promise for that query, and under `harsh` it did not.
- **We hoped that `adaptive` would upload little. By bytes it does not.** It spares the many short queries, but the bytes
  are in the long ones, and those save nearly everything: 94% of all that is shuffled in the customer's day, which is $74
  an hour in requests at S3's prices. If the store is the scarce thing and notices can be trusted, choose `drain`.
