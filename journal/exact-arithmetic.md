# Arithmetic that is exact or fails

The choices here are read from the code and its history. The figures were measured afterwards.

## The problem
We promise no wrong totals, and DataFusion's `+`, `-`, `*`, `sum` and `avg` wrap around in silence. It also cuts a quotient
of decimals four digits after the dividend's scale, so `1.0 / 300000` is zero, and compares a double with a decimal by
casting the double, so `1e-20 > 0.0` is false.

## The choice
- **Checks are functions in the plan.** A flag on an operator would have to survive every rewrite, constant folding and
  the trip to a worker. A function is found again by name, or the plan does not decode.
- **Totals are kept in 128 bits and narrowed at the end.** With checked 64-bit partial sums, whether a query failed would
  depend on how its rows were split among tasks. It also makes `avg` the same in every attempt, so its stage is repeatable.
- **A quotient of decimals is a double**, as in DuckDB. Keeping it a decimal means choosing a scale that is wrong for someone.

## What it costs
TPC-H at scale 10, warm, CPU seconds of all nodes on a busy 32-core machine, two runs each, against a build with
DataFusion's own operators and sums:

| | checked | wrapping |
|---|---|---|
| q01, which is nearly all arithmetic | 4.6, 4.9 | 3.2, 3.0 |
| all 22 | 27.2 (the other run was cut short) | 28.8, 26.7 |

So about half as much again where arithmetic is the query, and less than the noise over the suite. Each kernel makes one
pass without early exits, and decimals that fit 64 bits are multiplied in one instruction. One stall was removed later
(398c5f4): testing all 128 bits of a total for "empty" was one wide load after two narrow stores.

## What doubles cost in answers
TPC-DS q78 passed at scale 1 and was wrong at scale 10: `round(78.00 / 80, 2)` gave 0.98, and DuckDB 0.97. The double
nearest to 0.975 lies below it. DataFusion multiplies by 100, which rounds up to 97.5, and rounds again; it takes 0.285 down.
That is no rule at all, so there were two to choose from:

| rule | 0.975 | for and against |
|---|---|---|
| Round the shortest decimal text of the double | 0.98 | What a person expects. But we could no longer check `round` against DuckDB. |
| **Round the double's exact value** | 0.97 | DuckDB's. One fused multiply-add tells a real half from a seeming one. |

In exact arithmetic 0.98 is right. That is the price of quotients as doubles, and [docs/sql.md](../docs/sql.md) says so.

Moving sums of doubles were worse. DataFusion subtracts what leaves the frame, so after 1e20 a frame of 1 and 1 summed to 0,
and after an infinity every frame was NaN. They now use a queue of two stacks, which never subtracts. One queue serves sums,
variances, covariances, `corr` and `regr_*`; each only says how two summaries combine. Refusing the last three over moving
frames would have been less work, but the corpus uses them, and its test allows only 35 refusals.

`percentile_cont` cut the weight of the two neighbours off at six digits: the 30th percentile of 10, 20, ... 50 was 21.99999.
Its accumulator is now ours. It has no variant for many groups at once, and we did not measure what that costs.

A shift is a product or a quotient, so `1 << 63` fails and `x >> 64` is 0 or -1. DataFusion takes the count modulo the width.
