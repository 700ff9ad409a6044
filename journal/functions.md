# Functions: one table, and kernels that know their types

**The problem.** 174 of Trino's 312 names were missing. Of those that DataFusion has, many mean something else: `substr` with a
negative start, `concat` with a NULL, `regexp_replace`, `element_at`, `date_format`. And a DataFusion function sees only Arrow's
types, which cannot tell `varchar(3)` from `char(3)` or `json`, nor `timestamp(0)` from `timestamp(3)`. Trino's answers depend on all three.

**The options.** Only the last was built.

| option | why not, or why |
|---|---|
| DataFusion's functions, with a rewrite for each difference | That was `repair/`. Each search found more differences, and each upgrade could add some. |
| A `ScalarUDFImpl` for each function | Each would choose its overload and its result's type again, from types that say too little. |
| **One table of signatures, and a plain `fn` over a batch for each** | The binder resolves a call once, by Trino's rules. The same table answers `SHOW FUNCTIONS`, makes the reference and feeds the seeded calls, so no function can be left out of any of them. |

## The design
- An overload is a signature, such as `varchar(x), varchar, bigint -> varchar(x)`, and either a *kernel* or another expression.
  Where DataFusion agrees for every value, it is DataFusion's own: comparisons, `LIKE`, arithmetic on floats, `min`, `max` and `count`. Its
  optimizer and our pruning understand those.
- A kernel travels with its SQL types, the zone and the query's start, so a worker needs no session.
- A kernel is written for one row, as a closure over Rust values, and compiled into a loop over Arrow's buffers.
- An extension is considered only if none of Trino's overloads fits, so adding one cannot change a query of Trino's.
- A lambda is closed, and moves inside the kernel that takes it. No rule can then lift a part of it to where other rows would fail.
- An aggregate says how a row is added, how two states merge, and whether it is repeatable. Partial aggregation, `DISTINCT`, `FILTER`,
  moving frames and the count of memory follow from that, in one way for all.

## What it costs
Nanoseconds of the worker's CPU for each of the 6 million rows of `lineitem`, from its cache, with the scan. The least of three runs,
on a busy 32-core machine, so differences of a third mean little.

| | DataFusion's, at 81ccc44 | ours |
|---|---:|---:|
| `price * (1 - discount)` | 7 | 8 |
| `price / quantity`, which was a double and is now a decimal | 5 | 10 |
| `extract(year FROM d)`; `date_trunc('month', d)` | 10; 18 | 8; 27 |
| `date_format(d, '%Y-%m')` | 68 | 120 |
| `upper`; `substr`; `split_part`; `replace` | 52; 27; 47; 37 | 47; 32; 57; 92 |
| `regexp_like` | 58 | 77 |
| `CAST(price AS varchar)` | 48 | 83 |
| `approx_distinct`; `stddev`; `array_agg`, in 10,000 groups | 42; 7; 62 | 65; 8; 132 |
| `stddev` over a moving frame | 435 | 500 |
| `split`; `filter` of that with a lambda; `json_extract_scalar` | missing | 233; 395; 232 |
| `max_by`; `approx_percentile` | missing | 27; 242 |

So ours cost from a little less than DataFusion's to two and a half times as much. Three were tuned later:

| CPU as a multiple of 81ccc44's, on a busy machine | before | after | how |
|---|---:|---:|---|
| `array_agg`, in 10,000 groups; in 1.5 million | 2.4; 5.4 | 1.0; 0.8 | Values stay in their columns, and are sorted by group at the end (`aggregate/gathered.rs`). |
| `length(replace(...))` of one letter; of a word; of a space in short texts | 2.3; 1.5; 1.4 | 0.7; 0.8; 1.25 | One search over the whole batch. A sixth of the time had been `length`, which asked each text whether it was ASCII. |
| `date_format` | 1.8 | 1.0 to 1.3 | The date is worked out once, and two digits need no buffer. |

A first try replaced single bytes row by row, and gained nothing: checking each row's UTF-8 again cost what the search had.

**What still goes row by row.** An aggregate over a moving frame, other than `sum`, `avg`, `count`, `min` and `max`, gives each result
to DataFusion as a generic value, as it did before. And `try` runs a batch, and narrows it down only if it fails. That costs little while few
rows fail (25 ns with one in a thousand), but a call for each row when all do: `try(CAST(comment AS bigint))` took 1,310 ns, against 35 for
`TRY_CAST`. That is its commonest use, so `try` of a cast is now bound as `TRY_CAST`.
