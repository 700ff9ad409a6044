# Fixed bugs: Writing tables

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [`CREATE OR REPLACE` with another partitioning left a table that Trino misread and Spark could not open](writes-01-replace-with-other-partitioning.md)
- [Behind a redirect an `INSERT` was `complete`, and wrote nothing](writes-02-redirect-counts-as-commit.md)
- [`DROP TABLE "a+b"` dropped and purged `"a b"`](writes-03-plus-in-a-name.md)
- [Through REST a write was made twice, or was not what its state said, and live files were deleted](writes-04-verdicts-by-guess.md)
- [One missing record of a warehouse's log gave old rows, and lost a complete `INSERT`](writes-10-warehouse-log-gap.md)
- [After one `INSERT`, Trino and Spark could not read a table with two partition fields of one decimal type](writes-16-two-decimal-partition-fields.md)
- [An `INSERT` into a table of version 1 erased the retention of `main`, and its tags could not be read](writes-17-insert-erases-retention.md)
- [A manifest list that was cut short lost rows in silence, and an `INSERT` made that permanent](writes-21-insert-buries-a-damaged-list.md)
- [An `INSERT` into a table of version 1 erased the file counts of its manifests](writes-23-insert-erases-file-counts.md)
- [A warehouse lost complete writes on a bucket that ignores `If-None-Match`, and hid them behind a gateway's 404](writes-27-bucket-trusted-blindly.md)
- [A copy of a warehouse wrote into the original, whose `DROP` then deleted the copy's table](writes-29-copy-of-a-warehouse.md)
- [A warehouse whose disk was not mounted was taken for a new one](writes-absent-warehouse.md)
- [A write to a warehouse was acknowledged without its head, if the storage failed for a moment](writes-acknowledged-without-a-head.md)
- [A coordinator with another REST catalog under the same name took over a commit, and made up its verdict](writes-another-rest-catalog-of-one-name.md)
- [A coordinator with another warehouse under the same name failed a committed `INSERT`, and its files were deleted](writes-another-warehouse-of-one-name.md)
- [A warehouse that was backed up while a table was written restored to a table that could not be read](writes-backup-of-a-busy-warehouse.md)
- [A clone that was never declared to `holdfast adopt`, and alone was refused a commit that both share, could delete that commit's files](writes-clone-of-a-prepared-write.md)
- [A comment on a view's column erased another engine's replacement that it raced](writes-comment-erases-a-replacement.md)
- [A commit deleted its own manifest list if the catalog spelt its path otherwise](writes-commit-deletes-its-respelt-list.md)
- [A clone of a cluster that was started without `holdfast adopt` can delete the files of a table that the original creates](writes-commit-outlasts-its-lease.md)
- [Through REST, a coordinator that lacked a table's mount committed to its own disk, and left the table unreadable](writes-coordinator-without-the-mount.md)
- [A copy of a ledger that runs beside its original could still delete the files of a write that both were committing](writes-copy-of-a-committing-write.md)
- [A restored copy deleted a live file of a complete `INSERT`, because another engine's totals were too low](writes-copy-trusts-low-totals.md)
- [Rows that were deleted from a table partitioned by a `uuid` returned in Spark](writes-deletes-in-uuid-partitions.md)
- [`DROP TABLE` destroyed another table that shared its files, even with `gc.enabled = false`](writes-drop-purges-shared-files.md)
- [A warehouse's `DROP` deleted the uncommitted files of a table that had been registered from it](writes-drop-takes-a-twins-running-write.md)
- [Through REST, an expiry deleted the files of a tag that was made during its commit](writes-expiry-takes-a-new-tag.md)
- [A live file with a backslash in its path was deleted, and a deleted file stayed while a namesake was live](writes-files-known-by-their-last-name.md)
- [In an upgrade, a coordinator without a warehouse's mount confirmed writes to its own disk, though a sound one was running](writes-first-look-without-the-mount.md)
- [A `DROP` deleted the files of a Spark table whose location is a placeholder](writes-gate-misses-a-spark-tables-folder.md)
- [A write to a warehouse that a gateway had refused failed, landed later, and left its table unreadable](writes-gateway-before-a-warehouse.md)
- [An `INSERT` that a gateway had refused failed, landed later, and left its table unreadable](writes-gateways-refusal.md)
- [A table that a `DROP` had hidden lost the files that it had imported](writes-hidden-importer-is-overlooked.md)
- [Files were deleted that a Hive partition outside its table's folder has](writes-hive-partition-loses-its-files.md)
- [A Hive table lost the files of a partition over which an Iceberg table had been made](writes-hive-table-around-the-files.md)
- [A table in a namespace of over eight levels lost the files that it had imported](writes-importer-in-a-deep-namespace.md)
- [An Iceberg table in a folder of tables lost the files that it had imported](writes-importer-in-a-folder-of-tables.md)
- [Files were deleted that a table had imported whose disk the coordinator could not see](writes-importer-on-an-unmounted-disk.md)
- [Automatic upkeep removed an idle table's last snapshot seconds after a `DELETE`](writes-job-expires-what-was-just-current.md)
- [Deleted rows returned if a commit that merged manifests lost a round to an upgrade from version 1](writes-merged-manifest-outlives-an-upgrade.md)
- [A metadata file is deleted after 100 later commits, though a table was registered from it or a running backup still needs it](writes-metadata-files-go-by-count.md)
- [Names that collide in a write moved values, or put one in two columns](writes-names-that-collide.md)
- [If a ledger's first coordinator lacks a warehouse's mount, it begins a new warehouse on its own disk](writes-new-ledger-without-the-mount.md)
- [During an upgrade, the collector of 0.3 purged a table that the new release had dropped, though another table had its files](writes-old-collector-purges-a-new-drop.md)
- [A REST table that 0.3 created still lost its metadata files by count, if its server does not name folders after tables](writes-old-table-loses-metadata-files.md)
- [`remove_orphan_files` deleted the files of a table that its catalog denied or failed to load](writes-orphans-of-an-unloadable-table.md)
- [Text that is not UTF-8 lost its bytes once its column was a partition](writes-partition-replaces-bytes-of-text.md)
- [A warehouse's purge took `gc.enabled` from another catalog's version of the table](writes-purge-reads-anothers-gc-property.md)
- [Through REST, a second registration of a table was taken for it, so a committed `INSERT` failed and its files were deleted](writes-registered-copy.md)
- [A warehouse whose disk was unmounted for a moment lost writes, made some twice, and left tables unreadable](writes-remounted-warehouse.md)
- [`CREATE OR REPLACE` with the same columns made arrays, maps and rows NULL for other writers, branches and rollbacks](writes-replace-renumbers-nested-columns.md)
- [`CREATE OR REPLACE` could leave a warehouse's table that Trino could not read, or a shared one that it could not write](writes-replaced-beyond-other-engines.md)
- [`CREATE OR REPLACE TABLE t AS SELECT ... FROM t` drops the rows that others insert meanwhile](writes-replacement-loses-rows.md)
- [A ledger that was restored or copied with its store deleted and overwrote a table's committed files](writes-restored-ledger-deletes-files.md)
- [Through REST, a tag that another engine makes during an expiry's commit loses its files if a second expiry runs at that moment](writes-restored-tag-lacks-its-files.md)
- [With SeaweedFS's catalog a late `DROP SCHEMA` destroyed the tables of the next schema of its name](writes-seaweedfs-late-drop-of-a-schema.md)
- [With SeaweedFS's catalog a coordinator that died during a `CREATE` could leave a table without its files](writes-seaweedfs-rename-cut-in-half.md)
- [With SeaweedFS's catalog two statements at once could lose a table or its files](writes-seaweedfs-statements-race.md)
- [With a short deletion delay, nobody undoes what a late request of a `DROP` does](writes-short-delay-forgets-a-drop.md)
- [Through REST an `INSERT` was `complete` without its rows, if its table kept swapping names with another](writes-swap-hides-a-table.md)
- [A swap of names hid an importing table from a `DROP`, which deleted its files](writes-swap-of-names-hides-an-importer.md)
- [Through REST an `INSERT` whose request is lost is `complete` without its rows, if its table swaps names with another before every look](writes-table-dodges-every-look.md)
- [Trino 476's `expire_snapshots` can delete live files once a tag is dropped, whether Holdfast or Trino ran the expiry before it](writes-trino-expires-a-former-tag.md)
- [Two histories of a warehouse's log were joined in silence if a checkpoint lay beyond the seam](writes-two-histories-across-a-checkpoint.md)
- [If a warehouse's lost records were put back among later ones, a ledger that had seen neither missed a write](writes-two-histories-and-a-new-ledger.md)
- [If a warehouse's lost records are put back, a cluster that had seen them can miss what another cluster wrote meanwhile](writes-two-histories-and-two-ledgers.md)
- [Through REST, of two histories that created one table, the second purged files of the first](writes-two-histories-create-one-table.md)
- [A copy of a ledger that ran beside its original deleted the files that the original was committing](writes-two-live-histories.md)
- [A clone with its original's paths, or one that was adopted as a move, deleted files that the original was committing](writes-undeclared-clone-deletes-files.md)
- [Through REST a commit whose state was unknown counted as refused if its status was 400, and left its table unreadable](writes-unknown-state-as-a-refusal.md)
- [A table in a folder of tables loses its imported files if it was moved there, or is damaged or denied](writes-unreadable-importer-in-a-folder.md)
- [Through REST a table whose metadata the server could not read was taken for absent, and a new one was deleted](writes-unreadable-is-taken-for-absent.md)
- [A write to a warehouse on a disk could be reported complete before its record would survive a power cut](writes-unsynced-record.md)
- [Expiry and the removal of orphans deleted files that another table had](writes-upkeep-deletes-shared-files.md)
- [After a `DELETE` replaced one of Spark's deletion vectors, the expiry of Iceberg's Java library deleted the others](writes-vector-in-a-shared-puffin-file.md)
- [A worker that lacked a table's mount wrote to its own disk, and the `INSERT` was `complete`](writes-worker-without-the-mount.md)

## A write that is not what its client was told
- [A write failed with `COMMIT_UNKNOWN`, though its catalog had the receipt](writes-12-commit-unknown.md)
- [`DROP TABLE IF EXISTS orders` was `complete`, and left another engine's `Orders`](writes-19-names-that-differ-in-case.md)
- [A Trino client was told FAILED, and its `INSERT` then took effect](writes-22-trino-client-told-failed.md)
- [Through REST `DROP SCHEMA` was `complete`, and the schema lived on](writes-24-drop-schema-is-not-made.md)
- [Ctrl-C said that a write was stopped before it was accepted, and it took effect](writes-30-cancel-says-stopped.md)
- [Trino's cancel answered 204, and the `DROP` took effect](writes-31-trino-cancel-answers-204.md)
- [Python's `attach` called its error `retryable`, though the query was a write that could commit](writes-attach-invites-a-second-run.md)
- [After a restore, an `INSERT` that the backup lacked ran twice if it was sent again under its id](writes-backup-forgets-an-id.md)
- [After a ledger and its store were restored together, a write that was committed since could be cancelled, though its rows stayed](writes-cancelled-in-a-restored-ledger.md)
- [A `RENAME` or `DROP SCHEMA` that was made fails, if a REST catalog loses its idempotency keys before it has answered](writes-catalog-forgets-its-keys.md)
- [Ctrl-C with `--detach` left a write to take effect unnamed, and between two statements it was ignored](writes-ctrl-c-is-lost.md)
- [Through REST a 403 for a view was taken for its absence, so `DROP VIEW IF EXISTS` was complete and dropped nothing](writes-denied-view-counts-as-gone.md)
- [After `--tombstone-days` was raised, a new write under a freed id was `complete` and wrote nothing](writes-freed-id-passes-for-a-repeat.md)
- [A write through Trino's protocol took effect after it was cancelled or had failed, if the store applied one PUT late](writes-late-put-undoes-a-withdrawal.md)
- [After a restore, a write that had been made was called cancelled if a late request had emptied its ticket](writes-late-request-empties-a-ticket.md)
- [Through REST `DROP TABLE IF EXISTS "a%20b"` was `complete`, and left another engine's table of that name](writes-odd-name-passes-for-absent.md)
- [An `INSERT` that a gateway had repeated was told as failed, if its table was then dropped and had left an older metadata file](writes-older-metadata-passes-for-the-last.md)
- [Through REST, a change of a view ended with `COMMIT_UNKNOWN` if the same cluster dropped or renamed the view meanwhile](writes-own-drop-hides-a-views-change.md)
- [Through REST an `INSERT` is made twice if another engine erases every trace of it before Holdfast has looked again](writes-receipt-is-erased.md)
- [The shell and Python reported a write as refused, and a frozen coordinator then made it](writes-refused-while-on-its-way.md)
- [A `RENAME` that was made said `TABLE_NOT_FOUND`, and moved the next table of its new name](writes-rename-moves-a-successor.md)
- [After a restore, a write that had been made was refused when it was sent again, if its source had been dropped](writes-repeat-cannot-be-bound.md)
- [After a ledger and its store are restored together, a write that was committed since can be cancelled while its catalog is down](writes-restored-while-its-catalog-is-down.md)
- [After a restore, a committed `INSERT` said that nothing was written if its renamed table answered 503](writes-restored-write-and-503.md)
- [A commit that is taken over by a coordinator with another REST catalog under the same name is made there, if that has the same table](writes-same-table-in-another-catalog.md)
- [On Google Cloud Storage each commit waited 3 s, and then went ahead without its sequence number](writes-sequence-number-is-throttled.md)
- [After a restart, a write whose catalog was slow ended with `COMMIT_UNKNOWN`, though it had sent nothing](writes-slow-catalog-after-a-restart.md)
- [Through REST, a write that was throttled until it failed did not stop its requests](writes-throttled-write-has-no-fence.md)
- [A write's ticket took a disk that was not mounted for a restore, and hid one from an expiry](writes-ticket-and-a-missing-disk.md)
- [A cancel said that it was too late, and the next one cancelled the write](writes-too-late-and-then-cancelled.md)
- [Through REST two racing `DROP SCHEMA`s were both `complete`](writes-two-drops-of-a-schema.md)
- [After an edit of the users file, a user's own running `INSERT` was unknown to them, and took effect](writes-users-file-hides-own-write.md)
- [Through REST no query found a view whose namespace or name had a capital](writes-views-and-capitals.md)

## Wrong answers
- [Spark's `min` and `max` gave strings that were in no row](writes-20-cut-bounds.md)
- [A `complete` `INSERT` gave NULL for its count](writes-26-count-of-rows-is-null.md)
- [One `INSERT` by a coordinator whose clock was a day fast spoiled the table for a day](writes-28-fast-clock.md)
- [A flipped bit in a data file that Holdfast had written gave a wrong answer](writes-own-files-have-no-checksums.md)
- [After `CREATE OR REPLACE`, a new column was NULL in every file that was imported later](writes-replace-leaves-the-name-mapping.md)
- [After a warehouse was restored, a running `INSERT` was committed once for each lost record, and once more](writes-rewound-warehouse-repeats-a-write.md)
- [A rollback to before a `CREATE OR REPLACE` gave values that the table never had](writes-rollback-across-a-change-of-type.md)
- [On SeaweedFS a dropped column's values came back in a new column, and a renamed one was NULL](writes-seaweedfs-forgets-mapped-names.md)
- [With SeaweedFS's catalog a view that was being created or renamed was read as an empty table](writes-seaweedfs-view-read-as-a-table.md)
- [Spark's changelog showed no deletes for a `TRUNCATE` in format version 1](writes-truncate-of-version-1.md)
- [`UNLOAD` wrote a row with two fields of one name as a JSON object with a repeated key](writes-unload-repeats-a-key.md)

## A node ends
- [Each small commit grew a coordinator by 16 KiB for each column of text](growth-bounds-keep-their-blocks.md)
- [Under steady writes a coordinator grew until all its caches were full of what nobody could use](growth-caches-keep-what-is-superseded.md)
- [The commit of a wide table with many partitions ended each coordinator in turn](writes-25-commit-kills-every-coordinator.md)
- [The memory that commits share was counted in pages, whatever their size](writes-commits-are-counted-in-pages.md)

## A query or a node is stuck
- [The longer a table's queue of changes, the more each of them had to read](growth-a-queue-of-changes-slows-itself.md)
- [Each statement on a warehouse on a disk read the names of all the records of its log](growth-disk-lists-the-whole-log.md)
- [Each statement listed every record that its warehouse had ever had](growth-each-statement-lists-the-log.md)
- [One user could fill the ledger with writes that were refused or cancelled before their acceptance](known-forestalled-writes-fill-the-ledger.md)
- [A write never ended if its owner alone lost the store as it committed](promises-21-cut-off-owner-keeps-commit.md)
- [A statement that a warehouse denied never ended if its owner was reclaimed meanwhile](promises-denied-write-left-in-doubt.md)
- [A statement at which its REST catalog failed every time never ended](writes-11-rest-keeps-failing.md)
- [An expiry took over 20 s beside a few hundred other tables in a bucket](writes-check-of-other-tables-is-slow.md)
- [A committing write that its successor had no room for never ended](writes-commit-without-room-never-ends.md)
- [An expiry can take minutes while its coordinators are lost every few seconds](writes-expiry-starts-its-check-anew.md)
- [A write to a warehouse that may only be read was committing for ever if one read of its log failed](writes-failed-look-after-a-denial.md)
- [A write to a warehouse whose bucket may only be read was committing for ever](writes-read-only-warehouse.md)
- [An `UNLOAD` to a folder that cannot be made was tried again and again](writes-unload-waits-for-an-impossible-folder.md)
- [A write with a request that is unaccounted for waits without end while its catalog takes no change](writes-wait-without-end.md)

## Other promises
- [The keys that were listed for each statement grew with a table's versions of the last day](growth-metadata-is-listed-whole.md)
- [A write got 503, then 429 from another coordinator, and was then made](known-16-refused-elsewhere-and-then-run.md)
- [A write's files that lost stayed for ever if its query expired before a sweep got there](promises-27-expiry-strands-files.md)
- [A new coordinator that reached neither its peers nor the catalog answered a cancel with `COMMIT_UNKNOWN`](promises-cut-off-newcomer-cancels.md)
- [On a slow ledger a cut-off owner kept its write from the peer that it had offered it to](promises-handover-on-slow-ledger.md)
- [An owner whose catalog hangs, or that has lost the store, passes its commit on only after 20 to 45 s](promises-hanging-commit-is-passed-on-late.md)
- [A complete write whose record the store had lost answered 410 at once](promises-lost-record-of-a-write-is-410.md)
- [An offered write went to the same cut-off coordinators twice before it came back to the sound one](promises-offers-pass-over-a-peer.md)
- [A write failed for good if the store refused its owner alone, or only once](promises-refused-owner-fails-rest-write.md)
- [Ten valid statements that write failed](writes-18-valid-writes-fail.md)
- [With vended credentials a `CREATE TABLE AS` that lost its name stalled, and then got `COMMIT_CONFLICT`](writes-32-vended-create-loses-its-name.md)
- [A cancel of a write that had been taken over could fail it with `COMMIT_CONFLICT`](writes-cancel-refuses-its-own-write.md)
- [On SeaweedFS, `DROP SCHEMA ... CASCADE` dropped the tables and then ended with `COMMIT_UNKNOWN`](writes-cascade-trips-over-a-kept-table.md)
- [Two collectors can delete each other's probe of the storage's clock](writes-collectors-share-a-probe.md)
- [A `MERGE` that is sent just as a column is added gives `COMMIT_CONFLICT`](writes-column-added-while-planning.md)
- [An erased row's partition value stays in a manifest if `optimize` changes the partitioning or applies equality deletes](writes-compaction-keeps-an-erased-partition.md)
- [In SeaweedFS's catalog, several `CREATE TABLE`s at once can fail with `SCHEMA_NOT_FOUND`](writes-creates-at-once-miss-their-schema.md)
- [On a slow ledger, a write got no try for a minute while some coordinators had lost the store and the catalog](writes-cut-off-coordinators-starve-a-write.md)
- [Through REST, a coordinator that had lost the catalog could fail a statement that a peer would have made](writes-cut-off-owner-gives-up-early.md)
- [A `timestamptz` default from before 1970, with a fraction of a second, fails every write to its table](writes-default-before-1970.md)
- [A table that was still in its catalog, and whose folder had been deleted, stopped every deletion](writes-deleted-table-stops-deletion.md)
- [The files of lost attempts stayed for good if the collector was denied their table for a while](writes-denial-leaves-lost-files.md)
- [Through REST, a dropped table's files stayed for good if the storage or the coordinator failed just after the drop](writes-drop-forgets-its-files.md)
- [A `DROP` through REST left outdated metadata files for good](writes-drop-leaves-outdated-metadata.md)
- [With vended credentials, a table that was dropped within the hour keeps the files that it had imported from being erased](writes-dropped-importer-keeps-files.md)
- [Dropping the key of live equality deletes left a table that Trino and Spark could not read](writes-dropped-key-of-equality-deletes.md)
- [Dropping the last field that old files have of a row left a column that Trino and Spark could not read](writes-dropped-last-stored-field.md)
- [`remove_orphan_files` was refused in the folder of a table that had been dropped within the hour](writes-dropped-table-refuses-orphans.md)
- [An erased partition value stayed in the live manifest of a table that had been compacted](writes-earlier-compaction-keeps-a-partition.md)
- [Another engine's append of no rows made a replacement fail with `COMMIT_CONFLICT`](writes-empty-append-fails-a-replacement.md)
- [An erased partition's value stayed in a manifest if it had had a delete file, or the partitioning had changed](writes-erased-partition-stays-in-two-more-ways.md)
- [Erased values stayed in the bounds and partitions of live manifests](writes-erased-values-stay-in-manifests.md)
- [`expire_snapshots` waits up to a minute for slow submissions, even of statements on other tables](writes-expiry-awaits-every-submission.md)
- [`expire_snapshots` said `complete` though the storage had refused its deletes, or stood still for minutes](writes-expiry-hides-refused-deletes.md)
- [`expire_snapshots` without arguments removed snapshots that the table's own retention keeps](writes-expiry-ignores-the-tables-retention.md)
- [An expiry was complete without having deleted its files, if its table was renamed and could not be loaded](writes-expiry-loses-sight-of-its-table.md)
- [An expiry did not wait for the submissions of a coordinator that was cut off or draining](writes-expiry-passes-over-a-cut-off-peer.md)
- [Through REST, `expire_snapshots` removes a tag or branch that another engine makes during its commit](writes-expiry-removes-a-new-tag.md)
- [An expiry is complete, and its data files stay, if the coordinator lacks the disk of the table's `write.data.path`](writes-expiry-without-the-disk-of-the-data.md)
- [Expiries took over 30 s in a busy catalog of 200 tables](writes-gate-swamps-its-catalog.md)
- [Through REST, `CREATE OR REPLACE VIEW` with other columns gives `NOT_SUPPORTED`](writes-guard-refuses-new-columns.md)
- [Through REST, a `DROP SCHEMA ... CASCADE` within ten minutes of a `COMMIT_UNKNOWN` in that schema can stop half way](writes-held-back-cascade-is-half-made.md)
- [Through REST, a `CREATE TABLE` that was taken over and failed keeps its schema from being dropped for an hour or two](writes-hidden-table-blocks-a-drop.md)
- [A replayed `CREATE TABLE` could leave a hidden table that nobody can load, and that held up other statements](writes-hidden-table-without-metadata.md)
- [A job's compaction committed after `auto_upkeep` had been turned off](writes-job-outlives-its-switch.md)
- [Writes do not renew vended credentials that the store refuses](writes-keep-refused-credentials.md)
- [An `UPDATE` could fail for a job if its coordinator took over three seconds to write it to the ledger](writes-late-acceptance-meets-a-job.md)
- [A file that landed after its write had ended stayed for good, if sweeps failed for long and the collector then changed](writes-late-file-outlasts-failed-sweeps.md)
- [An expiry fails for good if the storage refuses only its coordinator](writes-local-denial-fails-an-expiry.md)
- [A coordinator that is paused for over a minute while it plans can accept a query whose files an expiry has deleted](writes-long-pause-loses-a-snapshot.md)
- [Through REST, one worker that lacked the mount failed a third of all `CREATE TABLE AS`](writes-new-table-without-the-mount.md)
- [A NULL array from `IF` or `CASE` can be refused for a column whose elements are required](writes-null-array-with-null-elements.md)
- [A write fails if one of its files stays open for longer than its vended credentials last](writes-open-file-outlives-its-credentials.md)
- [Writers of different partitions conflict if the partition is a `time`, a `double`, or a bucket of a `uuid` or a decimal](writes-other-partitions-conflict.md)
- [After an outage of the ledger, a statement failed if its REST catalog throttled one request](writes-overdue-create-fails-at-one-throttle.md)
- [Through REST a `RENAME` in doubt ended with `COMMIT_UNKNOWN` if the cluster's own next statement moved or dropped its table](writes-own-statement-overtakes-a-rename.md)
- [A write can fail early with `CATALOG_UNAVAILABLE` if its coordinator was paused during the commit](writes-owners-pause-counts-against-the-catalog.md)
- [An expiry ended with `COMMIT_UNKNOWN` because another table had been denied for a moment](writes-passing-denial-fails-an-expiry.md)
- [An erased row's partition value stayed in a manifest if another engine had emptied the partition by position deletes](writes-position-deletes-keep-an-erased-partition.md)
- [A write whose cancel was recorded was made, if its owner had only been slow](writes-recorded-cancel-is-passed-over.md)
- [`CREATE OR REPLACE` ignored `format_version`](writes-replace-ignores-format-version.md)
- [After `CREATE OR REPLACE TABLE`, Spark could not set a table's properties](writes-replace-leaves-a-metrics-mode.md)
- [In version 3, an `UPDATE` of a table with a column `_row_id` wrote files that had the name twice](writes-row-id-twice-in-a-file.md)
- [Through REST an `INSERT` whose table had gone took minutes to end while other tables kept moving](writes-search-in-a-busy-catalog.md)
- [On SeaweedFS `CREATE TABLE "a b"` ran for `--stall-seconds`, and held up other statements](writes-seaweedfs-odd-name.md)
- [In SeaweedFS's catalog, changing rows of a version 3 table gives `PERMISSION_DENIED`](writes-seaweedfs-refuses-deletion-vectors.md)
- [With SeaweedFS's catalog a `CREATE VIEW` that lost its connection failed with `ALREADY_EXISTS`, for its own private name](writes-seaweedfs-view-meets-its-own-half.md)
- [An expiry deleted the files of a live query whose snapshot had already left the table](writes-second-expiry-takes-a-readers-files.md)
- [`expire_snapshots` kept the latest snapshots if its coordinator's clock was behind, and said nothing](writes-slow-clock-expires-nothing.md)
- [After an outage of the catalog, a write can wait for minutes if only some coordinators reach it again](writes-slow-round-after-an-outage.md)
- [A statement that took over a minute to be accepted lost its snapshot to an expiry](writes-slow-submission-loses-its-snapshot.md)
- [An unfinished manifest list in a damaged table stopped the upkeep of every other table](writes-stray-list-stops-deletion.md)
- [A file with a Latin-1 name in a folder of tables stopped expiry in every catalog](writes-stray-name-stops-expiry.md)
- [On SeaweedFS, `DROP SCHEMA ... CASCADE` dropped the tables and kept the schema after a takeover, or if a table had been moved out](writes-successor-cascades-unchecked.md)
- [An expiry that its check held back was committed unchecked by its next owner](writes-successor-expires-unchecked.md)
- [Through REST, a write to a version 1 table without a UUID is tried in vain, and fails as retryable](writes-table-without-a-uuid.md)
- [A write that was refused for its expired id left an empty `_pending-` file for good](writes-ticket-of-an-expired-id.md)
- [After an outage of a REST catalog, a write's private tag or name stayed for good, and its rows could not be erased](writes-unknown-commit-keeps-its-tag.md)
- [A table that had broken long ago stopped the deletion of files that it could not have](writes-unreadable-table-stops-deletion.md)
