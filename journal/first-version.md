# The first version, as a yardstick

`v0.1.0` is commit `b000551bc229d4e52ab3fa03d937f3971e6880cb`: the first that ran every TPC-H and TPC-DS query on a
cluster and survived a lost worker. It joins tables in the order of the FROM clause and has no runtime filters and no
cache of decoded data. Later versions are measured against it.

## Its TPC-H SF10 times
**21.2 s** for the first pass after a start (20.5 to 22.0 over three starts), 20.4 s for the second, and 248 CPU seconds.
Every answer was right. That is 3.7 times DuckDB's 5.7 s.

It was timed later, on 8 workers of 2 cores of a quiet 32-core machine, in turn with commit `359020f`. Another benchmark
had the other 16 cores. Medians of the first pass, in seconds:

| query | `v0.1.0` | `359020f` | query | `v0.1.0` | `359020f` |
|---|---|---|---|---|---|
| 1 | 0.81 | 0.66 | 12 | 0.42 | 0.09 |
| 2 | 0.42 | 0.15 | 13 | 0.46 | 0.31 |
| 3 | 0.56 | 0.26 | 14 | 0.34 | 0.07 |
| 4 | 0.29 | 0.19 | 15 | 0.32 | 0.08 |
| 5 | 1.19 | 0.23 | 16 | 0.28 | 0.16 |
| 6 | 0.23 | 0.02 | 17 | 2.50 | 0.09 |
| 7 | 1.80 | 0.17 | 18 | 4.21 | 0.48 |
| 8 | 0.68 | 0.19 | 19 | 0.42 | 0.06 |
| 9 | 1.35 | 0.42 | 20 | 0.71 | 0.06 |
| 10 | 1.11 | 0.29 | 21 | 2.61 | 0.32 |
| 11 | 0.45 | 0.08 | 22 | 0.16 | 0.07 |

Four queries, 18, 21, 17 and 7, took over half of the time. The plain scan and aggregate of query 1 gained least, which suggests
that the trouble was in the plans more than in the operators.

## To repeat it

    git worktree add ../first v0.1.0 && (cd ../first && cargo build --release)
    scripts/bench tpch --baseline ../first/target/release/holdfast
