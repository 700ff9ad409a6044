# CPU quotas without a shared counter

Trino keeps a resource group's CPU usage in the memory of its one coordinator. Holdfast has several, and most of them are reclaimed.

| option | why not, or why |
|---|---|
| A counter in the ledger | A write to one hot key for each query, and the ledger's writes are what limits dashboards |
| Each coordinator keeps its own share, and they are summed | A reclaim would forgive that share |
| Sum the history of statements | It is a minute late, and lacks the queries that still run |
| **Each keeps the whole bucket, and tells in its heartbeat what it has charged** | Chosen. It needs no request, and a newcomer begins with its peers' level. |

Only the last was built. Charges that a coordinator had not yet told when it died are lost, which is about a second's worth. So is everything if all stop at once, as in Trino.

The quota travels with each query's limits, so a successor needs no file to agree with. A query that waits for its quota is no backlog: otherwise a capped team would buy machines that it may not use.
