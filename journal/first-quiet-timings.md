# What the first quiet timings showed

Until commit `8d8ed1a` everything had been timed on a machine that was also compiling. Three runs of each benchmark on a
quiet 32-core machine changed what we worked on.

| benchmark | figure | what followed |
|---|---|---|
| TPC-H SF10 | 4.3 s, against DuckDB's 5.7 | The target was already met. |
| TPC-DS SF10 | Query 78 was wrong in all three runs. | No figure counted until `round` of a double was mended. |
| A worker killed halfway | 1.34x calm, for a target of 1.15x | It cost 7 s but only 20 CPU seconds, so cores stood idle. See [when-to-save.md](when-to-save.md). |
| Dashboards beside long queries | 1.3x, 1.8x and 7.7x their p95 alone | The median hid a miss. See [class-isolation.md](class-isolation.md). |
| Export | The coordinator grew by 280 to 360 MiB. | See [exports.md](exports.md). |
| The mix under `harsh` | 1.08x calm | Too good: the calm fleet's caches were cold too. See [cold-workers.md](cold-workers.md). |

## Faults of the benchmark itself
- `skew` ran the join on even keys first, so that one paid for the cold caches and hot keys looked cheaper: 0.81x. Now
  both are run once before either is timed.
- `calm-cost` crashed after its first workload, because its second site reused the name of a log folder.
- Nothing ran one long query under churn from start to end. `hit --faults harsh` does.

## Two benchmarks at a time
The runs did not fit the time that we had the machine for. I could drop repeats, shorten runs, or give two benchmarks 16
cores each. Short runs meet too few faults, and single runs hide the worse one, so I split the machine. TPC-H is the
control: alone we took 4.34 s and DuckDB 5.68 s; beside another benchmark 4.34 and 4.43 s, and DuckDB 5.2 to 5.9 s.

## What failed
I guessed the peers' run times from warm figures and set time limits to match. Trino's second pass over TPC-H took 46 s,
twice what we had seen of it earlier, so the third run was cut off. Fault-tolerant Trino never got through one calm run
of the mix, in three tries, and I had kept no log to say where it was. A rehearsal at a twentieth of the scale had passed,
which showed only that the command starts. Time one full-size run of a peer before planning around it.
