# Fixed bugs: The ledger, the store and running a cluster

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [While a coordinator of 0.2 was left, the new fleet's statements got no row in the history](archive-upgrade-loses-history.md)
- [A member of etcd that was started on an old copy of its disk could vote, and confirmed queries could then be lost](cluster-old-disk-votes.md)
- [An old disk passed `holdfast check-disk` by a note from an earlier start](cluster-old-note-passes-an-old-disk.md)
- [`holdfast adopt --move` and coordinators accepted a store that was older than the ledger](cluster-older-store-is-accepted.md)
- [One false 404 erased the current hour's history](cluster-one-404-erases-history.md)
- [A running cluster's backup lost the whole history, and the ids of queries of any age](cluster-slow-backup-loses-old-queries.md)
- [A backup whose snapshot came from a lagging member of etcd could never be restored](cluster-snapshot-of-a-lagging-member.md)
- [Coordinators that started together condemned a sound ledger, and the cluster never started again](cluster-starts-condemn-a-sound-ledger.md)
- [A coordinator that slept through a restore condemned the restored ledger, or let its results expire](cluster-woken-coordinator-writes.md)
- [A worker that outlived a move of the store linked with the old store, and its results could not be read](cluster-worker-keeps-the-old-store.md)
- [A ledger that had lost its last second was accepted, and an `INSERT` was made twice](known-11-rewound-ledger-unnoticed.md)
- [`up --dir "my data"` kept its ledger and store in `my%20data`](promises-08-up-dir-with-a-space.md)
- [A coordinator that woke expired fresh results, and failed fresh queries for their time limit](promises-19-woken-coordinator-moves-clock.md)

## A write that is not what its client was told
- [A coordinator of 0.2 that wakes after an hour of an upgrade can overwrite a query's pages, or run an `INSERT` again](archive-old-coordinator-wakes.md)
- [After `adopt --accept-loss`, a cancelled `INSERT` was made if the archive was slow](cluster-old-ledger-revives-an-archived-query.md)
- [After a restore, a write by Trino's protocol that had been made was audited as cancelled, or made again](cluster-restore-calls-a-write-cancelled.md)
- [After a restore, a write by Trino's protocol that had been made was called cancelled if the backup lacked it](cluster-restore-lacks-a-made-write.md)
- [After a restore, a cancel answered `cancelled` for a write that had been made](cluster-restored-announcement-is-cancelled.md)

## Wrong answers
- [A reader acknowledged pages from before a restore to the restored cluster, and missed rows when it was run again](cluster-restore-takes-old-acknowledgements.md)
- [A client that went on reading after a restore got rows twice, missed others, and was told of no error](cluster-trino-cursor-across-a-restore.md)
- [After a restore, a query that was sent again took up the outputs and acknowledgements of its first run](cluster-two-lives-of-one-id.md)
- [The manual's query for the cost by tag dropped and doubled statements](history-cost-by-tag.md)

## A node ends
- [In an upgrade, the archive began while a coordinator of 0.2 was alive](archive-begins-beside-an-old-coordinator.md)
- [A copy that was given its original's store condemned the original](cluster-copy-condemns-its-original.md)
- [One member of etcd that was restarted with `--force-new-cluster` stopped every coordinator](cluster-of-one-is-believed.md)

## A query or a node is stuck
- [An etcd at its quota was never compacted, so the documented cure failed](cluster-full-etcd-is-not-compacted.md)
- [Ended queries did not leave an etcd that had reached its quota until its alarm was disarmed](cluster-full-etcd-keeps-ended-queries.md)
- [After a power cut, a lagging member of etcd cannot start if another has passed `holdfast check-disk` and never came up](cluster-stale-member-keeps-its-slot.md)
- [Commits to one table held up those to one table in 32](growth-crowded-table-holds-up-others.md)

## Other promises
- [After a restore, queries whose archived results were missing told the operator to run `holdfast adopt` again](archive-adopt-is-advised-in-vain.md)
- [After a restore that a coordinator slept through, a ledger in a folder could name a part of the archive that the store lacked](cluster-archive-names-a-lost-run-after-a-restore.md)
- [A coordinator whose port refused connections during a short pause was taken to have exited](cluster-closed-port-passes-for-an-exit.md)
- [A query's time and end left out the seconds in which no coordinator ran](cluster-elapsed-time-lacks-an-outage.md)
- [A coordinator whose first reading of the ledger's clock came late dated its queries up to 5 s early](cluster-late-clock-dates-early.md)
- [A query of `system.runtime.history` that is live while the store is moved fails](cluster-move-fails-a-query-of-the-history.md)
- [The status of a write that ended before it was planned said `writes: false`](cluster-unplanned-write-passes-for-a-read.md)
- [The chart dropped `reuse: off`](deploy-chart-drops-reuse-off.md)
- [When a bulk delete timed out, each sweep read every bundle of a long query again](growth-collector-repeats-a-failed-sweep.md)
- [Each sweep listed the notes of all the writes of the last day](growth-each-sweep-lists-a-days-writes.md)
- [After thousands of writes, a new collector on a slow store is late to remove a lost file](growth-first-sweep-is-slow.md)
- [Each coordinator that takes over the collection of garbage visits every write of the last day again](growth-new-collector-visits-every-write.md)
- [`up --max-workers` with `--users` never shrank](promises-23-up-with-users-never-shrinks.md)
- [`up --config` dropped the catalogs of `[coordinator]`](promises-24-up-drops-catalogs.md)
- [An output that is saved after its query has ended can stay in the store for minutes](promises-late-outputs-stay.md)
- [A flood of joins with a catalog that hangs holds up the joins of other catalogs](promises-stuck-joins-hold-up-other-joins.md)
- [After its folder of logs was removed, `up` never replaced a node](promises-up-without-its-logs.md)
- [Two tests pass only if the caller's environment has cloud keys](tests-depend-on-the-callers-cloud-keys.md)
