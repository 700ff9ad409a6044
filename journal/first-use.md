# Trying it as a newcomer

## The problem
Our tests read tidy generated tables. So we wrote 20 folders as pandas, PyArrow and DuckDB really write them, read each
with the shell, pandas and Trino's client, and then made two dozen ordinary mistakes on the command line.

## What we found
| what | now |
|---|---|
| **A wrong answer.** The interval `1 month 2 days` was read as `2 days`: Arrow's Parquet decoder drops the months. | Such a column is checked first, and the query fails if any value has months. |
| **A wrong answer.** Of two columns with one name, the second vanished. | The table is refused. |
| `valid_to > now()` failed on `9999-12-31`, because DataFusion compares in nanoseconds. | `now()` and such comparisons are in microseconds. |
| `address.city` did not find a field spelled `City`, though a column so spelled was found. | It does. |
| `up` said that all was well with a mistyped `--tables` or `--ledger`. | It lists the tables, and warns if the ledger does not answer. |
| There was nothing to query without files of one's own. | `holdfast sample` |

For the intervals we could have refused the type, which would also refuse the common case of a difference between two
timestamps. Decoding the months ourselves was more code in the scan than so rare a value deserves.

## An accident
The machine's disk filled up during this. A coordinator aborted: it could not write a log line, the logging library
complained about that on the same stream, the complaint panicked, and our panic hook logged. Then `up` could not rewrite
`cluster.json`, and stopped the whole cluster. We had tested a full `--data-dir`, and never a full log. Both now carry
on, and both have a test.

## Left rough
UUIDs read as bytes. `date_trunc` still fails outside the years 1677 to 2262. `CROSS JOIN UNNEST` is refused.
