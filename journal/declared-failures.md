# A kernel declares whether it can fail

## The problem
Four functions answered "can this expression fail?", each from its own list of names: one for the barriers of views, one for
[guarded conditions](risky-conditions.md), and two for computing an expression on more rows than the query asked for. They disagreed. `year` was safe to
the second and sealed a view; `lower` was safe in a view and stopped eager aggregation; `substring` was listed and `substr` was not. A name also stood for
all its overloads, and no test ran what a list claimed. The scan needs the same answer to reorder its conditions, and would have had a fifth list.

## The options
| option | |
|---|---|
| One flag on the kernel | Too coarse. A cast, a division and `split_part` depend on their types or on a literal. |
| A function of the call that gives yes or no | The users have different thresholds. `concat`, `date_trunc` and `regexp_like` with a constant can fail, so a barrier must not trust them. To guard them too would check them twice, which in the worst case took 250 ms in place of 54. |
| A kernel returns a mask of its failed rows, and the error is raised if one survives | Not built. It would replace the guards, but it changes every kernel and operator. |
| **A function of the call that gives one of three grades, by itself and beneath `try`** | Chosen (`functions/failure/`). |

Barriers, eager aggregation and shared subplans need `Never`. Guards act on `Possible`, which is the default. `Rare` lies between.
An expression has the worst grade of its parts, and `try` has the grade that its body has beneath `try`.
The 121 plans of TPC-H and TPC-DS at SF1 are the same as with the lists.

## The test
It calls every kernel that declares anything, over 32 types, with columns and with each value of the last argument as a literal. Whatever is then said never to fail, by itself
or beneath `try`, runs on every combination of edge values. It also fails if no call reaches a kernel that has a declaration.

## Wrong guesses
The test refuted two entries that came from the old list for guards. Both are guarded now.
- **That a conversion which SQL makes unasked cannot fail.** The common type of two decimals stops at 38 digits, so a `bigint` may not fit it.
- **That `nullif` takes any values.** It converts both arguments within its kernel, as a `date` to `timestamp(9)`.

## What is left open
`Never` does not cover the limit of 1 GiB on one batch's results, as it did not for `lower` before. So a function whose result can be much larger than
its arguments is `Rare`. DataFusion's own casts and arithmetic count as `Never`, since plans have them only where they are; the test checks those that the
binder makes, and not those that rules make.
