# Fixed bugs: Scheduling and recovery

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [`up`, a worker and the embedded ledger deleted files that they had not made](faults-17-nodes-delete-strangers-files.md)
- [The collector deleted a stranger's `statements/acme/20240131` from the store's bucket](faults-collector-deletes-statements.md)
- [A copy of a running cluster handed its first statements to the original](faults-copy-forwards-to-its-original.md)
- [A ledger and a store in one folder were accepted, and overwrote each other](faults-ledger-and-store-in-one-folder.md)
- [A ledger in a folder whose disk was away for 0.2 s was marked as rewound, for good](faults-remount-condemns-the-ledger.md)
- [A node that lost the mount of its store wrote audit lines and pages to its own disk](faults-store-mount-is-lost.md)
- [A coordinator of a lost ledger ended the new cluster at the same address for good](faults-straggler-condemns-a-new-ledger.md)
- [`up` began a second cluster while its disk was not mounted](faults-up-begins-a-second-cluster.md)
- [One coordinator that was given the store of a copy of the cluster ended the real cluster for good](faults-wrong-store-condemns-the-ledger.md)

## A write that is not what its client was told
- [A folder ledger that was restored from a backup by hard links was not refused, and a write was made twice](faults-backup-by-hard-links.md)

## Wrong answers
- [A node on a copy of the ledger or the store was let in, and pages changed or were lost](faults-18-copy-passes-the-pairing.md)
- [The list of queries left out a live one whose log could not be read, and said that it was whole](faults-listing-drops-a-live-query.md)

## Security
- [Each write without rows keeps a key in etcd for a day, outside its user's share, so one user can fill etcd](growth-verdicts-fill-etcd.md)

## A node ends
- [Results that nobody read took a worker far beyond its memory](faults-08-paused-results-outgrow-a-worker.md)

## A query or a node is stuck
- [One request for a later page stopped a large result for good](faults-02-later-page-hangs-a-result.md)
- [A paused result never went on if its reader's coordinator could not call the owner](faults-03-reader-cut-off-from-the-owner.md)
- [One saved output that the store answered with an error stopped its query for good](faults-04-unreadable-saved-output.md)
- [While the store is full, ended queries hold up a takeover for a minute or more](faults-05-full-store-starves-takeovers.md)
- [With `result_max_unread_size` at 0 or 1 byte, a waiting reader got nothing](faults-07-tiny-unread-limit.md)
- [One user can fill the ledger with the later records of live queries](faults-09-live-queries-fill-the-ledger.md)
- [A query of one task never ended on a worker whose reads of the tables hung](faults-11-hung-table-mount.md)
- [With `queries_at_once = 2` and one query running, nothing else started](faults-12-queries-at-once-leaves-room.md)
- [Submissions for a catalog that is down keep the same user's others waiting](faults-15-one-catalog-blocks-planning.md)
- [A query whose large record the store refuses to give never ends, and cannot be cancelled](faults-16-unreadable-record.md)
- [At `--unsaved-cap-bytes`, a query could wait for as long as another had better outputs to save](faults-cap-starves-a-query.md)
- [A stage of few tasks never finished reading a scan that had outlived its workers](faults-few-readers-ask-for-every-output.md)
- [Going back to an earlier release stalled a paused result](faults-going-back-stalls-a-result.md)
- [A long query stood still for ever once one of two workers had a hung disk](faults-hung-attempts-fill-the-window.md)
- [A worker whose inventory was over 256 MiB could not link to the owner of its outputs](faults-inventory-too-large-for-link.md)
- [A query cannot finish if restoring a stage's inputs takes the store, or the links, much longer than a worker lasts](faults-last-readers-outlast-their-workers.md)
- [Under steady losses a finished stage was never read, and its query rebuilt for ever](faults-readers-are-never-let-go.md)
- [Under heavy churn, a query's last readers stood still although the store and the links could have served them](faults-readers-starve-beside-restores.md)
- [A shuffle of thousands of saved outputs can swamp a small store, and stand still while part of that store is down](faults-readers-swamp-the-store.md)
- [A query could hang when a saved output was restored on a worker that sends slowly](faults-restore-on-a-slow-sender.md)
- [The test of the winner rule now and then waited in vain for a zombie's pages](faults-sabotaged-zombie-says-nothing.md)
- [A query gave up thousands of intact saved outputs, made them again, and never ended](faults-saved-outputs-are-rebuilt-for-ever.md)
- [A result never ended for a reader that asked seldom, on a worker that was short of memory](faults-seldom-reader.md)
- [One answer of S3 that stopped after its headers held up a table's writes for ever](faults-stalled-answer-to-a-write.md)
- [A successor waited for ever for an attempt on a worker that it had set aside](faults-successor-trusts-a-hung-attempt.md)
- [A statement that should have ended after 30 s ran for 411, because each of its owners began to wait afresh](faults-waits-begin-afresh-with-each-owner.md)
- [After a cascade had ended, a query rebuilt one task every 32 s on an idle fleet](known-01-backoff-outlasts-a-cascade.md)
- [Restores served an owner's queries in the order of their ids](known-restores-by-id.md)
- [A `--stable` coordinator answers 503 for ever to wrong SQL that takes over 5 s to plan](promises-12-front-door-never-refuses.md)
- [A query that names something unrepeatable could wait for its recovery without end if a saved output was damaged](promises-recovery-never-ends.md)

## Other promises
- [One lost worker failed a query that was within its limits, for good](faults-01-lost-attempts-count-against-limits.md)
- [A result task that ran for over an hour always failed, with no fault](faults-06-collector-aborts-live-uploads.md)
- [Two workers that could not read the tables failed queries for good, beside sound ones](faults-10-sick-workers-as-witnesses.md)
- [One coordinator that the store refused stopped all collection, and the audit log](faults-13-one-coordinator-stops-the-sweeps.md)
- [`up`, run again right after SIGKILL, exited with "Address already in use"](faults-14-up-finds-its-port-taken.md)
- [While the store was full, a query with a log of over 3 KiB never expired, and its pages stayed](faults-19-full-store-keeps-results.md)
- [A query on a missing, damaged or forbidden file took minutes to fail while coordinators kept being lost](faults-bad-file-fails-late-under-takeovers.md)
- [The chart's notices did not fit the cloud, and its pods could not use IPv6](faults-chart-does-not-fit-the-cloud.md)
- [A crash was not counted if its query had no owner at that moment](faults-crash-without-owner.md)
- [A query that others had crowded out of memory could fail with the final `MEMORY_LIMIT_EXCEEDED`](faults-crowded-out-is-final.md)
- [Very rarely, a query gets nothing for minutes from an owner that has lost the store](faults-cut-off-owner-keeps-a-waiting-query.md)
- [A query fails with `PERMISSION_DENIED`, instead of waiting, if the only workers with access to its table are briefly unhealthy](faults-denial-while-the-only-writer-is-sick.md)
- [A store that was slow for everybody had sound workers set aside](faults-erratic-store-sets-workers-aside.md)
- [A worker that returns after being declared dead can hold unneeded task outputs for a while, which wastes space](faults-expulsion-is-told-only-once.md)
- [In a fleet of more than 32, a query could fail for good if most workers could not read its tables](faults-few-sound-in-large-fleet.md)
- [An owner that reached only sick workers failed queries for good](faults-file-blamed-by-part-of-the-fleet.md)
- [A file was blamed for good without asking the workers that were set aside](faults-file-blamed-past-a-resting-worker.md)
- [A query of many shuffles failed with `DISK_FULL` on a calm fleet, though any two of them fitted](faults-finished-shuffles-fill-the-disks.md)
- [A worker whose disk was full kept a bad file from being blamed](faults-full-disk-blocks-a-verdict.md)
- [A `.DS_Store` in the ledger's folder stopped the audit log for good](faults-hidden-file-stops-the-audit-log.md)
- [An idle worker's heartbeat could come so late that it counted as a laggard](faults-idle-worker-beats-late.md)
- [The last coordinator failed a harmless query whose four owners were lost within seconds of each other](faults-last-survivor-fails-a-harmless-query.md)
- [A query whose file was overwritten failed with a sick worker's `PERMISSION_DENIED`](faults-last-witness-names-the-error.md)
- [The loss of one worker failed a query for good with `MEMORY_LIMIT_EXCEEDED`, though each of its tasks fitted](faults-loss-fails-a-query-for-memory.md)
- [Workers whose endpoint has other versions of a table's files fail a query with `SNAPSHOT_GONE` while the sound worker is away](faults-misled-workers-fail-a-query.md)
- [Without an IMDSv2 token, a worker heard no notice from AWS](faults-no-notice-without-a-token.md)
- [When a pool dried up, one worker of another pool got every rebuild while the fleet waited](faults-one-safe-worker-gets-every-rebuild.md)
- [One request that timed out cost a saved output, if its reader had many others to fetch](faults-one-timeout-costs-a-saved-output.md)
- [A query on an overwritten object took a minute to fail while nodes kept being lost](faults-overwritten-object-fails-late.md)
- [A task that panics got three tries from each of its query's owners](faults-panics-are-counted-by-each-owner.md)
- [A partial result kept only one copy if one of its workers vanished just after another had joined](faults-partial-result-keeps-one-copy.md)
- [Where every worker was short of CPU time, probes of their speed took much of what was left](faults-probes-spin-on-a-crowded-fleet.md)
- [A query that its owner still runs fails because a peer has no room for it](faults-query-of-a-leaving-owner-fails-for-lack-of-room.md)
- [Queries that are queued at a coordinator which has lost the store can wait for minutes, though another coordinator could run them](faults-queue-stays-with-a-cut-off-owner.md)
- [A task can be run again though its output still exists, mostly under heavy drains, which costs time](faults-rare-needless-reruns.md)
- [After a loss, a few readers now and then send the store twice the requests that restoring its outputs takes](faults-readers-overtake-restores.md)
- [A worker that was refused the tables while it was alone was not set aside when others came](faults-refused-while-alone.md)
- [A coordinator whose clock was ahead failed writes to a folder ledger, and a killed one left a file there for ten minutes](faults-scratch-files-age-by-the-wall-clock.md)
- [On Azure, an eviction that followed the notice of a reboot was not heard](faults-second-notice-is-not-heard.md)
- [On a busy machine, a lane with short steps got less than its share of the cores](faults-shares-on-a-busy-machine.md)
- [A worker whose reads of tables hung kept getting tasks if the queries timed out or were cancelled within 2 s](faults-short-hangs-go-unexamined.md)
- [A worker that could not read the tables was set aside late, and several such were not at all](faults-sick-tables-not-set-aside.md)
- [Outputs of a sound worker were made again because its link was full](faults-slow-holder-loses-its-outputs.md)
- [A write took up to a minute to find the one worker that had its warehouse's mount](faults-slow-search-for-a-sound-worker.md)
- [A slow worker that had been set aside was given tasks again while it was still slow](faults-slow-worker-taken-back.md)
- [Three plain kills of coordinators with small budgets failed a query with `OUT_OF_MEMORY`](faults-small-budgets-fail-a-query.md)
- [A stage that reads thousands of small saved outputs crawls while workers are lost every few seconds](faults-small-outputs-are-restored-slowly.md)
- [A query failed for a file that only a spare output needed](faults-spare-output-without-its-file.md)
- [Saved outputs are made again if the store answers for its names and gives no data for 10 s](faults-store-without-its-data-passes.md)
- [A ledger and a store in folders passed for a pair when they were swapped](faults-swapped-ledger-and-store.md)
- [Two coordinators that started at once on two copies of the store were both let in](faults-two-starts-on-two-copies.md)
- [Two coordinators that started at once, on two copies of a store with one URL, could both pass](faults-two-starts-with-one-url.md)
- [A query that fitted the disk failed with `DISK_FULL` beside a result that nobody read](faults-unread-result-keeps-the-disk.md)
- [A query that waits five minutes for a core fails with `NO_PROGRESS` if it loses a worker before and after](faults-wait-for-a-core-counts-as-a-stall.md)
- [In a fleet of two, a worker that was well again stayed set aside if the other had a thin link](faults-well-worker-stays-set-aside.md)
- [In a fleet of three, a worker that was set aside could stay so for good after it was well](faults-worker-of-three-stays-aside.md)
- [Four ways to starve a query, or to run a task needlessly](known-17-failing-seeds.md)
- [A task that had run out of memory waited for a place for as long as its worker was crowded](known-hungry-task-starves.md)
- [A query failed with `OUTPUT_LOST` though a live worker had the output](known-output-lost-beside-its-holder.md)
- [One coordinator that the store refuses makes a stable one refuse sound queries for good](promises-20-refused-coordinator.md)
- [A worker at a dead coordinator's address said 404 of an accepted query](promises-25-worker-at-a-coordinators-address.md)
- [An I/O error in a spill failed its query with `INTERNAL`](promises-26-disk-error-is-a-crash.md)
- [A statement failed for good if a catalog's bucket refused only the coordinator that it reached](promises-bucket-refuses-one-coordinator.md)
- [A page that was collected while it was read got `OUTPUT_LOST`, and not its query's own error](promises-collected-page-is-called-lost.md)
- [A coordinator that alone was refused by the store failed a sound query for good, if the store then went down](promises-denial-is-final-in-an-outage.md)
- [After a takeover, a query's `tasks_finished` stood still while tasks were finishing](promises-progress-stands-after-a-takeover.md)
- [Without a limit on scans or CPU, a query's status could lack a stage that was read early](promises-status-misses-a-stage-read-early.md)
- [An ended query had no audit line for as long as its owner alone was without the store](promises-storeless-owner-keeps-ended-queries.md)
