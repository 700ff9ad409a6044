# A running cluster of 0.3 was upgraded under load

**Method.** An independent test went from `8a86cb85` to `41e9b630` by the steps of docs/operations.md, on one busy machine: three coordinators, three workers, three members of etcd, SeaweedFS, a warehouse and a REST catalog.
Clients on both protocols read, changed rows, tables, views and schemas, repeated and cancelled, while nodes and services were killed, paused and cut off. A checker held the record against a model and DuckDB.
It did not check times, expiry, limits or access rules.

| run | statements | faults | verdict |
|---|---:|---:|---|
| By the manual | 2,230 | 36 | No violation, after two mistakes of the checker were mended. All six old nodes exited with 0. |
| With restarts of all coordinators, and large tables | 1,269 | 59 | No violation. One `DROP SCHEMA` that was sent while only 0.3 ran got `COMMIT_UNKNOWN`. |
| With the old fleet killed halfway | 2,023 | 45 | No violation. Three writes got `VERSION_GONE`, and were not made. |

Without an upgrade, 6,143 statements under 159 faults gave no loss and no wrong answer, with one table undecided. Restores showed [mixed pages](bugs/cluster/cluster-trino-cursor-across-a-restore.md),
[a revived query](bugs/cluster/cluster-old-ledger-revives-an-archived-query.md), and made writes that were called cancelled [by Trino's protocol](bugs/cluster/cluster-restore-lacks-a-made-write.md) and [by ours](bugs/cluster/cluster-restored-announcement-is-cancelled.md).

**Seen once, and not followed up:** a retryable 503 for ids that were archived in the middle of a backup's copy; an id twice in a listing after `--accept-loss`; two private tags left after a restore.
