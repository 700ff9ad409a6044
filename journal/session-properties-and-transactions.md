# What to do with the parts of Trino's session that we lack

## The problem
A week of a Trino team's work failed on small things. `SET SESSION join_distribution_type` failed a script. From a driver, every unknown
property was dropped in silence, even `query_partition_filter_required` and the typo `query_clas`. JDBC with auto-commit off could not run
`SELECT 1`, and Superset's Stop left its query running.

## Properties
| option | why not |
|---|---|
| Ignore whatever we do not know | Guards and typos vanish. `insert_existing_partitions_behavior = 'OVERWRITE'` would append. |
| Refuse whatever Trino 476 does not know | The docs had promised to ignore what drivers send, and other releases have other names. |
| **Sort them by what ignoring them would do** | Chosen. |

The names come from a real Trino's `SHOW SESSION`, with its hidden ones. A hint is ignored, a guard is enforced, and a property that changes a
result is refused. An unknown name from a driver gets a warning, but fails if it is within two edits of one that has an effect.

`query_max_memory` was at first taken with a warning. People mostly raise it so that Trino will finish, so refusing it fails scripts for nothing.
Now each attempt reports the peak of its operators' reservations, and the owner adds up those that run at once. The present figure would miss
every task that ends between two reports. The price is that peaks which never coincided may be added. Spilling at the limit, instead of failing,
would need each task's part of it before the fleet is known, and was not built.

## The partition filter
The check is on the bound plan with only its filters pushed down. The final plan would not do: it has no scan for a `count(*)` that is answered
from metadata, which Trino rejects, and reuse may skip it. Only a session with the guard pays for the second push-down.
We expected Trino to demand a filter that prunes. It does not: `upper(port) = 'A'` and `port = 'a' OR id = 3` pass, and a join's key does not.

## Transactions
Trino's Iceberg connector writes only under auto-commit. So a transaction that only reads, and refuses each write, needs no state.

The transaction's id alone is not safe. Python's client ignores it when `START TRANSACTION` is sent as an ordinary statement, so a `DELETE` would
take effect and only the `ROLLBACK` fail. The start therefore also sets a session property, which that client keeps.

## Statistics
`SHOW STATS` as an aggregate query would be exact, and would get the access rules for nothing. But tools send it because it is free, and it
would scan the table. It shows the planner's estimates instead, corrected by all of an Iceberg table's manifests, and is refused wherever `EXPLAIN` is.
`ANALYZE` stores nothing, since the planner reads no stored statistics. Writing Puffin sketches would help only other engines, and is not done.

## Inline functions
A call becomes the body, so pruning and vectorized kernels apply and workers learn nothing new. The price is that an argument may be computed
twice or never, so random bodies, and arguments that can fail within `TRY`, are refused. The first version bounded only the bodies' text:
30 functions that each called the last twice were still being planned after 30 s. What a call becomes is now bounded too.

## With a real Superset 6.1
Stop returned in 0.06 s and the query was cancelled, on a debug build. The cost estimate works. Having `$partitions` also brought a fault that
Superset has with Trino: for an unpartitioned Iceberg table it offers `SELECT ... WHERE record_count = 3`. We keep Trino's columns all the same,
since monitoring queries read them.
