# Bugs

One entry for each bug that has been found since `6e38e5b`: how it showed, its cause, its fix and its test.
One that names no finder came up among the first fixes, from the outside checks' notes or a review. An open one has
a test that is [expected to fail](../../tests/known_issues/README.md), or says why not. `make docs` writes this page from their first lines.

## Lost or damaged data
- **Open:** [An old disk of etcd passes `holdfast check-disk` if it lacks only the last second before a power cut, and another member is dead](cluster-old-disk-passes-its-check.md)
- **Open:** [A ledger that goes back in time together with its store, or by about a second, is not refused and forgets accepted queries](faults-rewind-without-a-witness.md)
- **Open:** [With `allow-unsafe-ddl=true`, SeaweedFS's catalog can lose tables when a rename or a schema's drop is raced or late](writes-15-seaweedfs-renames-race.md)
- **Open:** [A table in a folder of tables loses its imported files if no coordinator has ever seen its disk mounted](writes-empty-mount-point-of-tables.md)
- **Open:** [Through REST, an expiry can remove a tag that another engine has just made](writes-expiry-cannot-give-a-tag-back.md)
- **Open:** [A table that shares files can lose them while another cluster's `DROP` has hidden it, if that puts it back](writes-hidden-table-comes-back.md)
- **Open:** [An import that takes longer than the deletion delay loses the files that were dropped or expired meanwhile](writes-import-races-a-deletion.md)
- **Open:** [On a REST catalog without idempotency keys, a gateway that replays several answered requests of a `DROP` hides or drops the next table or view of that name](writes-replayed-drop-takes-the-next-table.md)
- **Open:** [A new ledger confirms writes to a warehouse that has gone back to an older backup](writes-restored-warehouse-forks.md)
- [While a coordinator of 0.2 was left, the new fleet's statements got no row in the history](archive-upgrade-loses-history.md)
- [The Python client could fail over to a copy of its cluster that was made since it last asked, and write there](clients-python-fails-over-to-a-copy.md)
- [The Python client failed over to an earlier copy of its cluster, and wrote there](clients-python-fails-over-to-an-earlier-copy.md)
- [The Python client failed over to another cluster, read its rows and wrote to its tables](clients-python-fails-over-to-another-cluster.md)
- [The shell dropped a tab from a string that was pasted while a query ran](clients-shell-drops-a-pasted-tab.md)
- [The shell dropped statements that were typed or pasted while a query ran](clients-shell-drops-lines-typed-ahead.md)
- [A member of etcd that was started on an old copy of its disk could vote, and confirmed queries could then be lost](cluster-old-disk-votes.md)
- [An old disk passed `holdfast check-disk` by a note from an earlier start](cluster-old-note-passes-an-old-disk.md)
- [`holdfast adopt --move` and coordinators accepted a store that was older than the ledger](cluster-older-store-is-accepted.md)
- [One false 404 erased the current hour's history](cluster-one-404-erases-history.md)
- [A running cluster's backup lost the whole history, and the ids of queries of any age](cluster-slow-backup-loses-old-queries.md)
- [A backup whose snapshot came from a lagging member of etcd could never be restored](cluster-snapshot-of-a-lagging-member.md)
- [Coordinators that started together condemned a sound ledger, and the cluster never started again](cluster-starts-condemn-a-sound-ledger.md)
- [A coordinator that slept through a restore condemned the restored ledger, or let its results expire](cluster-woken-coordinator-writes.md)
- [A worker that outlived a move of the store linked with the old store, and its results could not be read](cluster-worker-keeps-the-old-store.md)
- [With the first line of a `DELETE` selected, the console's Run deleted every row](console-run-takes-half-a-delete.md)
- [A `DELETE` that was selected within a line's comment ran without the `WHERE` of the next line](console-runs-a-delete-in-a-comment.md)
- [The console runs half a `DELETE` unasked if the selection ends with a comment's semicolon](console-semicolon-in-a-comment.md)
- [`up`, a worker and the embedded ledger deleted files that they had not made](faults-17-nodes-delete-strangers-files.md)
- [The collector deleted a stranger's `statements/acme/20240131` from the store's bucket](faults-collector-deletes-statements.md)
- [A copy of a running cluster handed its first statements to the original](faults-copy-forwards-to-its-original.md)
- [A ledger and a store in one folder were accepted, and overwrote each other](faults-ledger-and-store-in-one-folder.md)
- [A ledger in a folder whose disk was away for 0.2 s was marked as rewound, for good](faults-remount-condemns-the-ledger.md)
- [A node that lost the mount of its store wrote audit lines and pages to its own disk](faults-store-mount-is-lost.md)
- [A coordinator of a lost ledger ended the new cluster at the same address for good](faults-straggler-condemns-a-new-ledger.md)
- [`up` began a second cluster while its disk was not mounted](faults-up-begins-a-second-cluster.md)
- [One coordinator that was given the store of a copy of the cluster ended the real cluster for good](faults-wrong-store-condemns-the-ledger.md)
- [A ledger that had lost its last second was accepted, and an `INSERT` was made twice](known-11-rewound-ledger-unnoticed.md)
- [`up --dir "my data"` kept its ledger and store in `my%20data`](promises-08-up-dir-with-a-space.md)
- [A coordinator that woke expired fresh results, and failed fresh queries for their time limit](promises-19-woken-coordinator-moves-clock.md)
- [An outage of the store cut the texts of audit lines for good](promises-outage-cuts-audit-lines.md)
- [A burst of `USE` made the audit log drop final refusals](security-06-audit-drops-refusals.md)
- [While the store took no writes, a final refusal was lost from the audit log with its coordinator](security-refusal-lost-with-its-coordinator.md)
- [A `?` without a value ran as NULL, so `UPDATE t SET price = ?` erased the column](sql-unbound-parameter-is-null.md)
- [The manifest list of an append without totals lost rows in silence when it was cut between two blocks](tables-cut-list-of-an-append.md)
- [A manifest list that was cut between two blocks lost rows silently if its snapshot had neither totals nor a parent](tables-cut-list-without-totals.md)
- [An equality delete of the partition 0.0 also deleted from the partition -0.0](tables-delete-crosses-to-minus-zero.md)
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
- **Open:** [On a REST catalog without idempotency keys, a `RENAME` or `DROP` that arrives late or twice can move the next table of that name](writes-07-late-rename.md)
- **Open:** [On a REST catalog without idempotency keys, a `CREATE OR REPLACE VIEW`, `CREATE SCHEMA` or `DROP SCHEMA` that arrives late or twice can undo a later statement](writes-33-late-views-and-schemas.md)
- **Open:** [After a restart of every coordinator, cancelling a write gives `COMMIT_UNKNOWN` if its table's folder has been deleted](writes-cancel-after-a-restart.md)
- **Open:** [A clone of a cluster that was started without `holdfast adopt` can call a write cancelled or failed that the original makes](writes-clone-gives-another-outcome.md)
- **Open:** [On a REST catalog without idempotency keys, a `RENAME` or `DROP SCHEMA` that races another engine can be `complete` though it did not make its change](writes-complete-for-anothers-change.md)
- **Open:** [In a Hive Metastore or Glue, a `DROP` hits a table that takes the name while its request is on its way](writes-external-drop-has-no-condition.md)
- **Open:** [In a cluster without a warehouse, a `DROP` through REST that a restored backup lacks is made again if it is sent again](writes-forgotten-drop-is-made-again.md)
- **Open:** [On a REST catalog without idempotency keys, a late comment on a view's column brings back an older definition for other engines, if one of them replaces the view twice before it can be stopped](writes-late-comment-for-other-engines.md)
- **Open:** [On a REST catalog without idempotency keys, a late request of a `CREATE TABLE` brings a dropped schema back until the next sweep](writes-late-create-revives-a-schema.md)
- **Open:** [A write ends with `COMMIT_UNKNOWN` if its catalog cannot tell what became of it](writes-outcome-cannot-be-told.md)
- **Open:** [On a REST catalog without idempotency keys, a `RENAME` that a gateway repeats can be reported as failed, if another engine at once undoes it and takes the new name](writes-refusal-of-a-second-copy.md)
- **Open:** [On a REST catalog, an `INSERT` that was denied can still take effect if the right is granted and a gateway then resends its commit](writes-refused-commit-is-replayed.md)
- **Open:** [In a cluster without a warehouse, restoring etcd and the store without `holdfast adopt` can run a REST catalog's statement without rows a second time](writes-undone-before-a-restore.md)
- [A coordinator of 0.2 that wakes after an hour of an upgrade can overwrite a query's pages, or run an `INSERT` again](archive-old-coordinator-wakes.md)
- [The console made a write twice after a gateway's error in JSON](clients-gateway-error-passes-for-a-refusal.md)
- [Trino's clients timed out while a statement was planned, and its write was made afterwards](clients-slow-planning-outlasts-trinos-clients.md)
- [A repeated write whose body stalled got a final 400, and then took effect](clients-stalled-repeat-gets-400.md)
- [After `adopt --accept-loss`, a cancelled `INSERT` was made if the archive was slow](cluster-old-ledger-revives-an-archived-query.md)
- [After a restore, a write by Trino's protocol that had been made was audited as cancelled, or made again](cluster-restore-calls-a-write-cancelled.md)
- [After a restore, a write by Trino's protocol that had been made was called cancelled if the backup lacked it](cluster-restore-lacks-a-made-write.md)
- [After a restore, a cancel answered `cancelled` for a write that had been made](cluster-restored-announcement-is-cancelled.md)
- [The console dropped a cancel in silence when its view was left](console-cancel-is-dropped.md)
- [The console said that a write goes on after it had ended, and then sent it again without a warning](console-question-outlives-its-write.md)
- [A double click on the console's Run, a held key or a reload made a write twice](console-run-repeats-a-write.md)
- [A folder ledger that was restored from a backup by hard links was not refused, and a write was made twice](faults-backup-by-hard-links.md)
- [The shell and Python said to run a write again that went on to commit, and gave no id](promises-07-clients-invite-a-second-write.md)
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
- **Open:** [In a folder of CSV files, a line that is no data is read as a row if it looks like one, and a first row of plain words as the header](tables-csv-notes-that-look-like-rows.md)
- **Open:** [An Iceberg manifest list that is cut exactly between two blocks can lose rows without an error, if its snapshot lacks right totals](tables-cut-list-without-signs.md)
- **Open:** [A Parquet file with wrong statistics, or with a damaged value and no checksums, gives a wrong answer and no error](tables-damage-that-looks-sound.md)
- **Open:** [An Iceberg table that is read by location can show the rows of a commit that failed, unless one of the cluster's catalogs has it](tables-failed-commit-by-location.md)
- **Open:** [A plain folder gives a part of its rows while a writer that stages nothing replaces its files](tables-folder-that-is-being-replaced.md)
- **Open:** [A Hive table in a bucket gives a part of its rows while another engine's move of its folder stalls, or if the table is external](tables-hive-table-that-is-being-moved.md)
- **Open:** [An Iceberg file in a bucket that is overwritten at its size, within the second of a query's acceptance, is read as if it were unchanged](tables-overwrite-that-keeps-its-time.md)
- [`holdfast attach` took a missing page in the middle of a result for its end](clients-attach-ends-at-a-missing-page.md)
- [`holdfast attach` after a Trino client had died skipped rows that nobody had seen](clients-attach-skips-rows-of-a-trino-reader.md)
- [The language of a Trino client was ignored: names of months and separators in numbers were always American](clients-language-is-ignored.md)
- [A submission with `timezone` for `time_zone` ran in UTC](clients-misspelt-field-is-ignored.md)
- [`--format parquet` wrote a `uuid` as bytes, and some timestamps with a zone as a struct](clients-parquet-export-changes-types.md)
- [After a fork, the Python client gave one process the rows of another's query](clients-python-after-a-fork.md)
- [A client without `PARAMETRIC_DATETIME` got one key for two times of a map](clients-rounded-keys-of-a-map.md)
- [`--detach` ran a script's statements side by side, and `--format json` gave a column another's value](clients-shell-scripts-and-keys.md)
- [`to_pandas` dropped a row's field, gave numbers for timestamps, and failed for arrays of text](clients-to-pandas-changes-nested-values.md)
- [`to_pandas` cast a column to the type of another of the same name](clients-to-pandas-twin-names.md)
- [A view's columns lost their capitals](clients-view-loses-capitals.md)
- [The shell, JSON and Python lost the zones of values and of parameters](clients-zones-are-lost.md)
- [A reader acknowledged pages from before a restore to the restored cluster, and missed rows when it was run again](cluster-restore-takes-old-acknowledgements.md)
- [A client that went on reading after a restore got rows twice, missed others, and was told of no error](cluster-trino-cursor-across-a-restore.md)
- [After a restore, a query that was sent again took up the outputs and acknowledgements of its first run](cluster-two-lives-of-one-id.md)
- [The console dropped the sign of `-0.0`, and reordered fields and keys](console-changes-values.md)
- [The console showed the first rows of a failed query, and a partial list of queries, as if they were whole](console-failed-result-looks-whole.md)
- [The console's Next skipped the rest of a large page](console-next-skips-rows.md)
- [A range join that was refused memory lost rows](exec-01-band-join-executes-its-input-twice.md)
- [`random()` in a window function's argument had two values for one row](exec-13-window-draws-a-rows-random-twice.md)
- [`ORDER BY random() LIMIT n` gave a biased sample](exec-random-top-n-is-biased.md)
- [`WITH RECURSIVE ... UNION` lost rows](exec-recursive-union-loses-rows.md)
- [`ORDER BY revenue - cost, revenue LIMIT n` gave other rows than the first](exec-top-n-by-nested-keys-loses-rows.md)
- [`ORDER BY ... LIMIT` and a second window trusted a false order of a window's results](exec-window-claims-an-order.md)
- [A node on a copy of the ledger or the store was let in, and pages changed or were lost](faults-18-copy-passes-the-pairing.md)
- [The list of queries left out a live one whose log could not be read, and said that it was whole](faults-listing-drops-a-live-query.md)
- [The manual's query for the cost by tag dropped and doubled statements](history-cost-by-tag.md)
- [`try` turned our limit on a regular expression into NULL](known-03-try-hides-regex-limit.md)
- [A folder of Databricks gave replaced and uncommitted rows, and ids beyond 2⁵³ merged if another file had doubles](known-08-databricks-and-large-integers.md)
- [A `uuid` column was `varbinary`, so that `TRY_CAST` to text was NULL](known-12-uuid-reads-as-bytes.md)
- [Beneath `try`, the excuses of the random calls were other answers than Trino's](known-excuses-beneath-try.md)
- [`EXECUTE q` ran the statement that was prepared as `Q`](promises-04-prepared-by-capitals.md)
- [The Python client cut the nanoseconds off a parameter](promises-06-python-drops-nanoseconds.md)
- [`a.v = b.v` held for two NULLs above a join on equal NULLs](sql-01-null-equals-null.md)
- [`map_agg` and `multimap_agg` ignored their `ORDER BY`, and that of a large window](sql-03-order-in-map-aggregates.md)
- [A 50% sample of a 50% sample had half of the rows](sql-04-random-values-merged.md)
- [`generate_series` lost rows for a negative step in a column, and read a bound as UTC](sql-05-generate-series.md)
- [A recursion rounded numbers, cut texts and changed zones](sql-06-recursion-cast-down.md)
- [`BETWEEN` compared with each bound in a type of its own](sql-07-between-two-types.md)
- [In `ORDER BY`, a name in a subquery or a named window meant another column](sql-08-names-in-order-by.md)
- [A parameter became the position or the name of a column](sql-09-parameter-as-position.md)
- [Months went wrong across a change of the clocks, in `date_bin` and in a `RANGE`](sql-11-months-and-clocks.md)
- [`QUALIFY` beside `unnest` lost elements](sql-12-qualify-beside-unnest.md)
- [A column of text was cut or rounded before it was compared](sql-13-text-rounded-to-compare.md)
- [The alias `semi` or `anti` changed a join, and `CUBE (a, a)` had four sets](sql-14-alias-semi.md)
- [`try` and `TRY_CAST` gave a value for Trino's NULL, or NULL for its value](sql-15-try-and-extensions.md)
- [A long `coalesce` was not lazy, and under `try` gave NULL for a value](sql-16-guarded-expression-fails.md)
- [Casts of `real` and `double`, and `checksum` of three types, had other last digits than in Trino](sql-17-last-digits.md)
- [`INTERVAL '1 02:03:04'` was two hours, and `INTERVAL '1-2'` minus a second](sql-18-interval-text.md)
- [`LIMIT 'ten'` gave every row](sql-19-limit-of-bad-text.md)
- [Aggregates took `row(time, offset)` and `row(instant, zone)` for zoned times](sql-20-row-taken-for-zoned-time.md)
- [`RIGHT JOIN LATERAL ... ON true` gave no rows when its left side was empty](sql-23-right-join-lateral.md)
- [`min` and `max` of a random row, array or UUID gave any value](sql-aggregate-draws-twice.md)
- [`t ANTI JOIN u USING (k)` was an inner join in statements that Trino rejects, and an anti join once its rows were stored](sql-anti-join-beside-an-extension.md)
- [`t ANTI JOIN u` was still Trino's inner join if Trino would reject the statement only for a value](sql-anti-join-beside-an-odd-value.md)
- [A cast to a bare `numeric` rounds to an integer, unlike PostgreSQL's](sql-bare-numeric-drops-the-fraction.md)
- [`d BETWEEN` a zoned time `AND DATE 'x'` lost the day x if the clocks went forward on it](sql-between-loses-its-last-day.md)
- [A `qdigest` stored as bytes was a t-digest, which ended a Trino that read it](sql-bytes-of-a-qdigest.md)
- [`(?i)(a)\1` did not match `aA`](sql-case-of-back-references.md)
- [`CAST(json_parse(text) AS ...)` lost the digits of decimals](sql-cast-of-parsed-json.md)
- [`checksum` was not Trino's for a boolean or a long decimal in a row, a `uuid` or an `ipaddress`](sql-checksum-of-rows.md)
- [A correlated aggregate counted a row on which its condition failed, if that condition is never NULL](sql-failed-condition-counted-as-passed.md)
- [A group of only -0.0 showed 0.0, and an aggregate's `DISTINCT` compared converted arguments](sql-group-shows-its-key.md)
- [A `RANGE` to `infinity() FOLLOWING` was empty for the key `-infinity()`](sql-infinite-range-lacks-its-own-row.md)
- [A `JOIN` whose `ON` was forgotten gave every pair of rows](sql-join-without-a-condition.md)
- [A page of JSON wrote a summer after 2099 with winter's offset](sql-json-offset-after-2099.md)
- [JSON functions turn the escape of half an emoji into `?`, so different values become equal](sql-json-replaces-a-lone-surrogate.md)
- [Wrong values of Trino 476 were copied, which Trino has since mended](sql-mended-faults-of-trino-were-copied.md)
- [Patterns with two fields for one thing, and floats halfway between two shortest texts, differed from Trino](sql-rare-patterns-and-digits.md)
- [A repeated group that can match nothing captured another text than in Trino](sql-regex-empty-rounds.md)
- [A flag within a capturing group held for the rest of the pattern](sql-regex-flags-leave-their-group.md)
- [`SHOW CREATE TABLE` gave a statement that makes another table, and `DESCRIBE` had no comments](sql-show-create-table-omits-the-definition.md)
- [A stored view's `t ANTI JOIN u USING (k)` became an inner join](sql-stored-anti-join.md)
- [`to_date` took another century than in Trino, and `to_timestamp` had six digits](sql-teradata-formats.md)
- [`TRY_CAST` of odd text failed the query, or differed from Trino in what is NULL](sql-try-cast-of-odd-text.md)
- [`TRY_CAST` of a time in the zone `Etc/Zulu` gave that time, where Trino gives NULL](sql-try-cast-takes-etc-zulu.md)
- [A chain of `UNION`s over three types had other values than in Trino](sql-union-chain-converts-once.md)
- [In a regular expression, `\b` finds a boundary inside `m²` and `1½`, where Trino has none](sql-word-boundary-differs.md)
- [Two constants of one instant in different zones were taken for one expression](sql-zoned-constants-merged.md)
- [A table that was dropped and made again gave the dropped table's rows](tables-01-dropped-tables-rows.md)
- [Rows in a manifest of version 1 were deleted by an older equality delete](tables-05-v1-manifest-and-older-deletes.md)
- [Spark's `TIMESTAMP_NTZ` of the year 1000 moved five days if it shared a struct with an INT96](tables-06-calendar-for-each-leaf.md)
- [A Parquet interval of 597 hours or more was negative](tables-07-long-interval-turns-negative.md)
- [Durations of pandas and Polars were cut to milliseconds, and other values were rounded on their way in](tables-08-values-changed-on-the-way-in.md)
- [A Spark stream's files were read before its first batch had committed](tables-09-uncommitted-stream-files.md)
- [A table that was read by location gave an older commit if its newest metadata file had an unusual name](tables-10-newest-metadata-passed-over.md)
- [A flipped bit in a row group's count of rows lost rows without an error](tables-11-damaged-row-counts.md)
- [The initial default of a double column was one bit off](tables-12-double-default-off-by-one-bit.md)
- [On a disk, a file named `batch#2` was left out, and one rewritten with its old size and time gave its old rows](tables-13-names-and-versions-on-a-disk.md)
- [Partitioned Delta Lake and Hudi tables in a metastore were read as plain Parquet, and a location that was a file had no rows](tables-14-crawled-tables.md)
- [Rows vanished from filters and joins where a file's minimum was above its maximum](tables-15-impossible-bounds.md)
- [Nested Iceberg fields were NULL if a file's embedded Arrow schema lacked their ids](tables-16-field-ids.md)
- [A REST catalog that throttled with a 400, or had got a new prefix, read as empty](tables-any-400-is-an-absence.md)
- [NULLs in Parquet's encoding `BIT_PACKED` landed on other rows](tables-bit-packed-levels.md)
- [A CSV column with both `1.1` and `1.10` became a double, which made them one value](tables-csv-merges-versions.md)
- [A cut manifest list without totals was read, carried on by an `INSERT`, and its lost files expired](tables-cut-list-of-an-overwrite.md)
- [An Iceberg table's `data/` folder, named as a table of its own, gave deleted rows](tables-data-folder-as-a-table.md)
- [`md5` gives one digest for texts that differ only in bytes that are not UTF-8](tables-digest-of-a-replaced-text.md)
- [Rows that DuckDB had deleted came back if the table's partitioning had changed since they were written](tables-duckdbs-deletes-after-a-new-spec.md)
- [A DuckLake table's folder gave deleted rows, and rows of NULLs](tables-ducklake-read-as-parquet.md)
- [An error with the status 200 ended a bucket's listing, and rows went missing](tables-error-with-200-ends-a-listing.md)
- [Timestamps beyond 2⁶¹ milliseconds all read as one time](tables-far-off-milliseconds.md)
- [A selective query gave a damaged integer that lay outside the bounds in its footer](tables-fetched-pages-skip-the-check-of-bounds.md)
- [A CSV file without a header lost its first row, and a header could be read as a row](tables-first-row-is-taken-for-a-header.md)
- [A partition's folder cut the time in its file, and two texts became one timestamp](tables-folder-names-change-times.md)
- [A table's folder that was swapped by a rename gave a mix of both versions, or a part of one](tables-folder-swapped-while-listed.md)
- [A Hive table lacked the rows of files whose names end like a note's](tables-hive-files-named-like-notes.md)
- [A partitioned Hive table whose folder was swapped behind the metastore's back gave a part of its rows](tables-hive-folder-swapped.md)
- [Hive's summer timestamps after 2099 were an hour off](tables-hive-summer-after-2099.md)
- [A Hive table that was swapped by `RENAME` as a query was planned gave no rows, or a part of them](tables-hive-table-renamed-while-planned.md)
- [Hive's timestamps were off by its writer's time zone](tables-hive-time-zone.md)
- [An Iceberg table whose metadata lies elsewhere was read as plain Parquet, with its deleted rows](tables-iceberg-data-read-as-parquet.md)
- [A file that is imported after a column's name was used again is read by the name's first meaning](tables-import-after-a-name-is-used-again.md)
- [A condition on a decimal lost the rows of a migrated file with another scale](tables-imported-bounds-in-another-scale.md)
- [A condition on a time lost the rows of files in milliseconds that Spark's `add_files` had imported](tables-imported-bounds-in-another-unit.md)
- [A condition on a time lost the rows of an imported file whose nanoseconds all lie within 107 days of 1970](tables-imported-nanoseconds-of-1970.md)
- [Text that is not UTF-8 was ordered as U+FFFD, and failed a copy](tables-invalid-text-is-misordered.md)
- [A REST catalog's refusal of a later page ended its listing](tables-later-page-of-a-rest-listing.md)
- [After Trino's `migrate` or `add_files`, a column whose name in the files has a capital was NULL](tables-migrated-names-with-capitals.md)
- [An Iceberg file that is overwritten with one of the same size is read as if it were unchanged](tables-overwrite-that-fits-the-manifest.md)
- [In a plain folder, the partition `zip=007` is read as the number 7](tables-partition-loses-its-zeros.md)
- [A partition with only JSON files was left out of a total, and sound files of other formats were called corrupt](tables-partition-of-another-format.md)
- [A partition that was set aside as `_day=..` or staged as `_tmp_day=..` was read too](tables-partition-that-is-set-aside.md)
- [The partition folders `zip=00501` and `zip=501` were one value, and `k=1e-7` was text](tables-partition-values.md)
- [`ILIKE 's%'` found Latin-1 text that begins with `Æ`, and `LIKE '%!%' ESCAPE '!'` missed text that is not UTF-8](tables-pattern-saw-an-escaped-text.md)
- [An index that pandas stored as a range was NULL beside other files' values](tables-range-index-of-pandas.md)
- [A coordinator with a stale key listed no columns](tables-refused-credentials-empty-a-listing.md)
- [Three kinds of Spark's tables in a Hive Metastore were misread](tables-spark-describes-it-otherwise.md)
- [Spark's intervals in a folder of Parquet files were read as integers](tables-spark-intervals.md)
- [`"$file_modified_time"` stayed old after a file was written again with the same bytes](tables-stale-file-modified-time.md)
- [The wrong statistics of an old pyarrow still lost rows in a file without an Arrow schema, and in an imported one](tables-statistics-of-old-categories-elsewhere.md)
- [Conditions lost rows in categories of text that pyarrow wrote before version 11](tables-statistics-of-old-categories.md)
- [A row whose fields lacked ids, in a file whose columns had them, read as NULLs](tables-subfields-without-ids.md)
- [Texts that differ only in bytes that are not UTF-8 are equal, and a copy stores U+FFFD for those](tables-texts-that-differ-in-invalid-bytes.md)
- [A listing that was cut short without a token was taken for complete](tables-truncated-listing.md)
- [Valid text with some of Unicode's last code points could be taken for text that is not UTF-8](tables-valid-text-taken-for-escaped.md)
- [After `integer` was widened to `bigint`, conditions missed the least integers in a `truncate` partition](tables-widened-truncate-partition.md)
- [A condition on a time lost the rows of an `hour` partition that had wrapped round](tables-wrapped-hour-partition.md)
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

## Security
- **Open:** [A rule does not follow a file to a second table if it lies outside the restricted table's folder, or if a very large table has it without a sign](security-files-shared-outside-a-folder.md)
- **Open:** [A query's duration and paging can reveal the range of values in rows that a view or a row filter hides](security-pruning-shows-in-metrics.md)
- **Open:** [A table that no rule allows becomes readable when it is renamed to a name that a rule's `table` allows](security-unlisted-table-is-published-by-a-rename.md)
- [The next user of a console's tab saw the last one's statement](console-draft-outlives-sign-out.md)
- [After a token was revoked or had expired, the tab's next user saw the last one's SQL](console-next-user-after-a-revoked-token.md)
- [Each write without rows keeps a key in etcd for a day, outside its user's share, so one user can fill etcd](growth-verdicts-fill-etcd.md)
- [A web page could be the admin of a cluster without users](known-10-dns-rebinding.md)
- [One REST catalog's credential went to every other](known-secrets-go-to-every-catalog.md)
- [The reader of a view could print the rows that it leaves out](security-01-view-leaks-rows.md)
- [An invoker's view beneath an admin's view ran as the admin](security-02-invoker-view-borrows-owner.md)
- [With `?namespace=N`, `lake.N.t` escaped the rules on `lake.default.t`](security-03-rest-namespace-second-name.md)
- [A service read an OIDC admin's results by acting under that name](security-04-service-acts-as-oidc-admin.md)
- [A token with `email_verified: "false"` signed in under that address](security-05-unverified-email-as-text.md)
- [Three ways to keep a statement out of the audit log](security-07-statements-without-audit-line.md)
- [Members of a restricted OIDC group got round its rules by a view](security-21-view-sheds-token-groups.md)
- [A pattern with a sigma before its star hid nothing](security-25-final-sigma.md)
- [A node's `--config` below an `--external-location` could be read through other nodes that were not started with it](security-another-nodes-config-is-read.md)
- [A user could keep a query out of `GET /v1/audit` by decoys under its id](security-audit-route-drops-lines.md)
- [A page of Arrow had the booleans of rows beyond a view's `LIMIT`](security-bits-beyond-a-limit.md)
- [A statement that met a rename was checked against one table and acted on another](security-check-and-act-meet-different-tables.md)
- [A hidden column of a folder shows under its new name if files with both names are there at once](security-column-is-renamed-file-by-file.md)
- [`CONSTRAINT_VIOLATION` named a hidden column](security-constraint-names-hidden-column.md)
- [A denied table could be read by its folder once it was dropped](security-dropped-table-is-open.md)
- [A renamed hidden column shows once its table gets an earlier name back](security-earlier-name-has-a-stale-lineage.md)
- [A value that an error quoted reached the terminal with its escape sequences](security-error-drives-the-terminal.md)
- [Under a second name, errors and listings told of a denied table](security-errors-under-a-second-name.md)
- [A denied table could be read under its second name if its server did not give it](security-failed-load-lifts-a-rule.md)
- [A row filter showed hidden rows once another column took the name of one that it read](security-filter-goes-by-a-reused-name.md)
- [A row filter shows every row once the table of its subquery loses a column](security-filter-opens-when-its-list-loses-a-column.md)
- [A row filter read an invoker's view under the restricted user's own filters](security-filter-reads-a-view-as-its-reader.md)
- [An idle fleet's metrics told any user what was pruned beneath a view](security-fleet-figures.md)
- [The first bindings of rules lost some former names, and closed some sound tables](security-gaps-in-the-first-bindings.md)
- [A rule for all schemas that allowed only reading, or only writing, did not follow a moved table](security-general-rule-stays-behind.md)
- [A reader's condition took a view's computed key of grouping sets down to the hidden rows](security-grouping-sets-cross-the-barrier.md)
- [A file of rules was applied half written if its writer stalled](security-half-written-rules.md)
- [The error of a broken view named tables and columns that its reader is denied](security-hints-within-views.md)
- [A hidden column shows after a rename, a rebuild and another rename](security-inherited-rule-is-shed-by-a-rename.md)
- [The order of a join's rows tells of the values that a sealed rule hides](security-join-order-crosses-a-seal.md)
- [The reader's own error gave the greatest key among a view's hidden rows](security-key-ranges-leave-the-barrier.md)
- [A late comment on a view's column undid a replacement, and ran the old text as the new owner](security-late-comment-restores-a-view.md)
- [A link that was made in a declared table's folder led to any file on the disk](security-link-after-a-declaration.md)
- [A link into a denied table was not seen if it led on from there](security-link-into-a-table-of-links.md)
- [Dropping a field lifted a mask that picks fields by position](security-mask-by-position.md)
- [A user shed a view's mask by reading through a service](security-mask-shed-through-a-service.md)
- [An error for lack of memory named a hidden partition](security-memory-error-names-a-partition.md)
- [Errors and a plan named hidden columns, their values and denied tables](security-names-of-hidden-things.md)
- [Filters and masks went by the wrong column beneath a view, in a folder, and in a table that was made anew](security-names-shift-without-a-schema.md)
- [A closed table that was moved to a namespace was readable through a catalog of only that namespace](security-namespace-catalog-opens-a-moved-table.md)
- [A `NATURAL JOIN` named a hidden column in its error](security-natural-join-names-a-hidden-column.md)
- [During an upgrade, an old coordinator showed a barrier's errors](security-old-coordinator-shows-errors.md)
- [`"$path"` showed the values of a hidden partition column once that was dropped](security-path-shows-a-dropped-column.md)
- [A renamed model lost its hidden column at dbt's next build](security-rebuild-forgets-an-inherited-rule.md)
- [A hidden column shows after a rebuild that renames all columns and adds one](security-rebuild-with-all-new-names.md)
- [A statement whose body was too large or malformed had no line in the audit log](security-refused-body-without-audit-line.md)
- [A schema's rule does not follow a table that another engine has made anew and then renamed](security-remade-table-is-not-surveyed.md)
- [Renaming a server's restricted table opens a folder of another catalog that has its files](security-rename-opens-a-second-name.md)
- [A move between two schemas that one denying pattern fits published a table](security-rename-within-a-pattern-of-schemas.md)
- [A renamed table leaves the rule for its former name when its catalog is renamed](security-renamed-catalog-sheds-former-names.md)
- [Renaming a hidden or read-only column made it readable or writable](security-renamed-column-is-not-hidden.md)
- [Renaming a table lifted its mask, its filter or its denial](security-renamed-table-sheds-its-rule.md)
- [A hidden column of a folder shows under its new name if its older file is written again](security-rewritten-file-hides-a-rename.md)
- [A view ran as an admin who shared its owner's name, and a token could leave its groups untold](security-rights-of-a-name.md)
- [Users, rules and limits that `tar` unpacked with their folder never took effect](security-rules-unpacked-by-tar.md)
- [A symbolic link or a second catalog gave a denied table another name](security-second-names.md)
- [A member of a provider's group escaped its limits through a service, or with a token that does not tell its groups](security-service-escapes-a-groups-limits.md)
- [Through a service, a member of a group read a moved table that the group's rule did not accept](security-service-sheds-a-former-name.md)
- [Session tokens were in errors and logs](security-session-tokens-in-errors.md)
- [A rule does not reach another table of the same catalog server that has some of the same files](security-shared-files-in-one-server.md)
- [A moved table opened to all readers of its new schema if one of them could read its old one](security-shared-reader-opens-a-moved-table.md)
- [A query that shared its work with other viewers failed on their rows](security-shared-scan-fails-on-a-hidden-value.md)
- [After a rebuild that renames about a hundred columns or more at once, a rule that is written later may not follow one of them](security-thinned-name-is-forgotten.md)
- [A token with fewer groups read the results that took more](security-token-with-fewer-groups.md)
- [A token without the claim of groups escaped the rules against its user's groups](security-token-without-groups.md)
- [An edit of the access or users file is not applied if only its modification time is set just afterwards](security-touched-file-seems-open.md)
- [Whether a view failed told a hidden row's values, by `try` of arithmetic on nanoseconds](security-try-of-nanosecond-arithmetic.md)
- [A rule on a server's table does not hold where a folder or another URL reaches its files](security-two-metastores-one-table.md)
- [A hidden column showed under a new name if its first file had only nulls in it](security-untyped-column-sheds-its-rule.md)
- [Without a cluster secret, anybody got the credentials that a catalog vends](security-vended-credentials-for-strangers.md)
- [Whether a view failed still told a hidden row's values, by functions that were believed not to fail](security-view-fails-by-an-unlisted-function.md)
- [Whether a view's own expression failed told the values of a hidden row](security-view-fails-on-hidden-row.md)
- [A service could read and start a waiting write that its user had sent as an admin](security-waiting-write-goes-by-a-name.md)
- [An idle node took a token whose key had been withdrawn](security-withdrawn-oidc-key.md)
- [A rule on a second name stopped reads but no writes](security-write-ignores-second-names.md)
- [An edit of the users or access file with a mistake in it left revoked tokens and rights valid](security-wrong-file-keeps-revoked-rights.md)
- [`current_groups()` was always empty, and `current_schema` within a view was the view's](sql-current-groups-is-empty.md)

## A node ends
- **Open:** [A query that has its owners killed without a word can end seven coordinators, or any number if each kill comes late](security-query-kills-its-owners-late.md)
- [In an upgrade, the archive began while a coordinator of 0.2 was alive](archive-begins-beside-an-old-coordinator.md)
- [A copy that was given its original's store condemned the original](cluster-copy-condemns-its-original.md)
- [One member of etcd that was restarted with `--force-new-cluster` stopped every coordinator](cluster-of-one-is-believed.md)
- [One query can take a worker a fifth past `--memory`](exec-06-worker-passes-its-memory.md)
- [Three range joins and a `GROUP BY` ended the worker, and their `EXPLAIN` the coordinator](exec-09-guessed-size-makes-millions-of-partitions.md)
- [Each task that had waited 60 s for a shared build made its own copy, beyond the memory limit](exec-waiters-copy-a-blocked-build.md)
- [Results that nobody read took a worker far beyond its memory](faults-08-paused-results-outgrow-a-worker.md)
- [Each small commit grew a coordinator by 16 KiB for each column of text](growth-bounds-keep-their-blocks.md)
- [Under steady writes a coordinator grew until all its caches were full of what nobody could use](growth-caches-keep-what-is-superseded.md)
- [Several scans of many files at once end a coordinator](known-09-wide-scans-add-up.md)
- [One statement of long chains in brackets ends a coordinator](security-08-chains-overflow-the-stack.md)
- [A condition on `information_schema` can end a coordinator, or keep its planning threads for ever](security-09-conditions-on-listings.md)
- [A large constant in a condition above many branches ends a coordinator, and its successors](security-10-copies-of-a-large-constant.md)
- [A stranger's unfinished heads ended a node, and one user's connections kept all others out](security-14-unfinished-heads.md)
- [Unfinished bodies, statements under one id and unread pages each filled a coordinator's memory](security-15-requests-pile-up.md)
- [A few hundred live queries with long comments end their owner, and then its successors](security-18-texts-of-live-queries.md)
- [A short query that names many large views ends a coordinator](security-23-each-view-has-a-budget.md)
- [In a binary from a plain `cargo install`, one huge allocation can end a node](security-build-without-the-allocation-guard.md)
- [Small writes to tables with large metadata end their owner, and each successor](security-commits-have-no-budget.md)
- [A huge metadata file on a disk, or a maze of links, ended each coordinator that looked at its table](security-disk-is-read-outside-any-budget.md)
- [`CREATE TABLE`s of 45 KB ended their owner and each successor](security-long-name-over-many-fields.md)
- [A query whose coordinators ran out of memory was taken over without end](security-owners-run-out-of-memory-in-turn.md)
- [A query that made its owner abort, or overflow a stack, ended every coordinator that took it over](security-query-aborts-its-owners.md)
- [A query that makes the scheduler panic ends every coordinator that takes it over](security-query-crashes-its-owners.md)
- [A query that gets its coordinator killed before that can report a shortage of memory does the same to each coordinator that takes it over](security-query-has-its-owners-killed.md)
- [1 KB of `EXPLAIN` by Trino's protocol ended a coordinator](security-session-parse-has-no-budget.md)
- [Unread statuses and profiles, and tiny pages with a large JSON form, filled a coordinator's memory](security-unread-answers.md)
- [One user could run a coordinator out of memory by requesting pages of over a thousand queries at once, each with megabytes of SQL](security-waiting-requests-hold-logs.md)
- [The notes of 28 wide tables ended every coordinator at its first sweep](security-wide-notes-end-every-coordinator.md)
- [`round(text, 2)` ended the coordinator](sql-02-round-of-text.md)
- [A Parquet file of 4 kB with a deep schema ended any node that read its footer](tables-02-deep-parquet-schema.md)
- [A row group of 2 GB, or 60 million equality deletes, took each worker to three times its `--memory`](tables-03-valid-table-outgrows-workers.md)
- [Small Parquet files that declared huge sizes made a coordinator or every worker allocate gigabytes](tables-04-sizes-that-parquet-declares.md)
- [The footers of one table end a coordinator, though each is within its limit](tables-footers-of-one-plan-add-up.md)
- [Reads that asked for memory at the same moment took a worker to twice its `--memory`](tables-reads-get-the-same-room.md)
- [The commit of a wide table with many partitions ended each coordinator in turn](writes-25-commit-kills-every-coordinator.md)
- [The memory that commits share was counted in pages, whatever their size](writes-commits-are-counted-in-pages.md)

## A query or a node is stuck
- **Open:** [While one user attacks a cluster, another's statements can take over half a minute](security-siege-slows-other-users.md)
- **Open:** [An outer join or `EXISTS` on either of two keys tries every pair of rows if its condition may fail, and can run to the time limit](sql-outer-join-on-either-key.md)
- [Failed writes by Trino's protocol locked their user out for an hour](clients-failed-writes-lock-their-user-out.md)
- [A Python cursor that was used again waited behind its own unread results](clients-reused-cursor-waits-behind-itself.md)
- [An etcd at its quota was never compacted, so the documented cure failed](cluster-full-etcd-is-not-compacted.md)
- [Ended queries did not leave an etcd that had reached its quota until its alarm was disarmed](cluster-full-etcd-keeps-ended-queries.md)
- [After a power cut, a lagging member of etcd cannot start if another has passed `holdfast check-disk` and never came up](cluster-stale-member-keeps-its-slot.md)
- [Forty `LEFT JOIN`s on one id were never planned](exec-04-many-left-joins-plan-for-ever.md)
- [Thirty-two window totals over a million rows were never planned](exec-05-many-windows-plan-for-ever.md)
- [A range join whose held side did not fit tried every pair of rows](exec-band-join-becomes-a-nested-loop.md)
- [Four `count(DISTINCT) OVER` in one query spun for ever, even over ten rows](exec-distinct-windows-spin.md)
- [`IN` or `EXISTS` tried every pair of equal keys if the planner expected few repeats, and the query was one task or the key a float](exec-semi-join-of-unexpected-repeats.md)
- [`status IN (SELECT status FROM events)` tried every pair of equal rows, and so did not end](exec-semi-join-tries-every-pair.md)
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
- [The longer a table's queue of changes, the more each of them had to read](growth-a-queue-of-changes-slows-itself.md)
- [Commits to one table held up those to one table in 32](growth-crowded-table-holds-up-others.md)
- [Each statement on a warehouse on a disk read the names of all the records of its log](growth-disk-lists-the-whole-log.md)
- [Each statement listed every record that its warehouse had ever had](growth-each-statement-lists-the-log.md)
- [One user's statements kept everybody else's waiting for a slow catalog or bucket](growth-one-user-fills-a-catalogs-queue.md)
- [After a cascade had ended, a query rebuilt one task every 32 s on an idle fleet](known-01-backoff-outlasts-a-cascade.md)
- [Cancelled searches with look-around kept a worker's memory, or a coordinator's core](known-02-unstoppable-searches.md)
- [One user, within the share, can fill the ledger with tombstones](known-14-tombstones-fill-the-ledger.md)
- [One user could fill the ledger with writes that were refused or cancelled before their acceptance](known-forestalled-writes-fill-the-ledger.md)
- [While the store was full, one user could use up the ledger's overflow](known-one-user-takes-the-overflow.md)
- [Restores served an owner's queries in the order of their ids](known-restores-by-id.md)
- [A `--stable` coordinator answers 503 for ever to wrong SQL that takes over 5 s to plan](promises-12-front-door-never-refuses.md)
- [A write never ended if its owner alone lost the store as it committed](promises-21-cut-off-owner-keeps-commit.md)
- [A statement that a warehouse denied never ended if its owner was reclaimed meanwhile](promises-denied-write-left-in-doubt.md)
- [Under heavy overload a coordinator accepts more queries than it can finish before their clients give up](promises-overload-is-refused-late.md)
- [A paused result that had lost a page ran on until its time limit](promises-paused-result-with-lost-page.md)
- [Raising `queries_at_once` stopped a waiting query for as long as its group stayed busy](promises-raised-limit-starves-queued.md)
- [A query that names something unrepeatable could wait for its recovery without end if a saved output was damaged](promises-recovery-never-ends.md)
- [A stage of over 256 MiB jams the link to a worker, so that others' queries do not run](security-11-large-stage-jams-links.md)
- [Statements that have waited for a planning thread compute on long after their clients have gone](security-12-waiting-to-be-planned-has-no-deadline.md)
- [One user's statements take all places for planning](security-13-one-user-fills-planning.md)
- [A statement with 60,000 sort keys is planned for minutes, past the limit of 30 s](security-22-lowering-has-no-deadline.md)
- [Ten minutes of a busy cluster's audit log took up to 25 s to read](security-audit-log-is-read-slowly.md)
- [A manifest list of 300 KB kept a coordinator's core for many minutes](security-avro-values-of-no-size.md)
- [Under a rule on columns, a wide table that was rebuilt with new names could never be read or dropped again](security-binding-outgrows-the-ledger.md)
- [One user's requests for a Trino query's last document stopped a coordinator for everybody](security-last-document-is-unbounded.md)
- [A `LIKE` on a huge, repeated text holds a worker's memory long after it was cancelled](security-loops-of-libraries.md)
- [JSON paths, a cast from JSON, and the planning of 36,000 `OR`s could not be stopped](security-more-loops-cannot-be-stopped.md)
- [One user's requests for the profile of a long statement stopped a coordinator for everybody](security-profile-is-made-in-place.md)
- [Under any restricting rule, an admin could not drop a table whose bucket was gone](security-rules-keep-an-admin-from-dropping.md)
- [330 bytes of `SELECT *, *` kept a planning thread for many minutes](security-stars-double-columns.md)
- [About 8,000 idle, unauthenticated connections to a node keep everybody else from connecting](security-strangers-fill-the-backlog.md)
- [`trim` of a long text by many characters could not be stopped](security-trim-cannot-be-stopped.md)
- [An `EXISTS` that was correlated only by a test of its outer row tried every pair, if its own condition could fail](sql-exists-on-the-outer-row-tries-every-pair.md)
- [`(a, b) IN` a long list tries every pair for every row, and can run to the time limit](sql-in-list-of-pairs-is-not-hashed.md)
- [`ON a.tenant = b.tenant AND a.id IS NOT DISTINCT FROM b.id` tried every pair of a tenant's rows](sql-null-safe-key-beside-equality.md)
- [A cast or arithmetic in a correlated subquery's select list made a join try every pair, or fail for a dropped outer row](sql-risky-item-costs-a-key.md)
- [A table with 1,400 data files and 1,400 equality delete files broke its worker's link again and again](tables-00-many-delete-files.md)
- [A scan could hang if another failed or was cancelled while it loaded their shared equality deletes](tables-equality-deletes-deadlock.md)
- [A statement at which its REST catalog failed every time never ended](writes-11-rest-keeps-failing.md)
- [A committing write that its successor had no room for never ended](writes-commit-without-room-never-ends.md)
- [An expiry can take minutes while its coordinators are lost every few seconds](writes-expiry-starts-its-check-anew.md)
- [A write to a warehouse that may only be read was committing for ever if one read of its log failed](writes-failed-look-after-a-denial.md)
- [A write to a warehouse whose bucket may only be read was committing for ever](writes-read-only-warehouse.md)
- [An `UNLOAD` to a folder that cannot be made was tried again and again](writes-unload-waits-for-an-impossible-folder.md)
- [A write with a request that is unaccounted for waits without end while its catalog takes no change](writes-wait-without-end.md)

## Other promises
- **Open:** [`EXPLAIN (TYPE VALIDATE)` passes a few statements that are then refused](clients-validate-passes-some-refusals.md)
- **Open:** [A task that crashes its worker while there is neither an owner nor a store can take more than three workers](faults-crash-that-nobody-hears-of.md)
- **Open:** [Under heavy drains, some outputs are made again that would have been read or saved in time, which costs time](faults-early-rebuilds-in-vain.md)
- **Open:** [Outputs are restored to a disk that has just evicted them, which costs time on a thin link](faults-restores-to-a-full-disk.md)
- **Open:** [In the simulator, a query on a very thin link or a crowded store sometimes goes 20 s without progress](faults-simulated-query-waits-on-a-thin-resource.md)
- **Open:** [Concurrent queries do not share their scans of row groups of only a few thousand rows, which costs time](faults-small-row-groups-not-shared.md)
- **Open:** [After a takeover, a query's bill can count the work of a running task twice](faults-takeover-bills-twice.md)
- **Open:** [The ledger keeps a binding for each restricted table that another engine has dropped, or each overwrite of its folder](growth-bindings-of-vanished-tables.md)
- **Open:** [A flood's refusal is 503 in place of 429 if one user has more than 64 MiB of requests waiting for 10 s](promises-long-flood-gets-503.md)
- **Open:** [Queries that come to several coordinators within a second can exceed `queries_at_once`](promises-queries-that-start-together.md)
- **Open:** [Each reclaim adds a little to the CPU time of a broadcast join, so that many can pass a tight limit](promises-reclaims-still-add-cpu-time.md)
- **Open:** [A user can exceed `queries_at_once` if a running query has had no coordinator for 40 s, or all have been restarted](promises-unclaimed-query-is-not-counted.md)
- **Open:** [`tasks_rerun` can be too low if a query loses its owner and its workers at once](promises-unrecorded-launches.md)
- **Open:** [A query that makes shared partial results can pass its time limit, if other viewers' rows meet one much repeated key of a joined table](reuse-shared-join-meets-a-repeated-key.md)
- **Open:** [Among files that each have only some columns, a harmless column is taken for a restricted one](security-false-alarms-of-files.md)
- **Open:** [A rebuild that adds a column just before a filtered one of its type locks filtered readers out, even if the next takes it back](security-false-alarms-of-rebuilds.md)
- **Open:** [The audit line of a retryable refusal can be lost with its coordinator](security-line-of-a-use-is-lost.md)
- **Open:** [`SHOW TABLES` can list a server's table that the user may not read, if the rule denies its files in another catalog](security-listed-though-denied-by-a-link.md)
- **Open:** [Session properties that limit scanned bytes and CPU time are ignored for a query on another user's view](security-session-limits-beneath-a-view.md)
- **Open:** [The select list of a correlated `IN` or `LATERAL` subquery can raise an error for a row that matches no outer row](sql-correlation-does-not-guard-every-item.md)
- **Open:** [A subquery's item can raise an error for a row that is dropped only after a join, a union or a shared `WITH` query](sql-item-fails-for-a-row-that-is-dropped-later.md)
- **Open:** [A valid Iceberg table fails with `CORRUPT_FILE` if Spark left its file totals too high, PyIceberg appended, and Spark's snapshots expired](tables-high-totals-after-expiry.md)
- **Open:** [A grouping or join by the key that orders many small files runs in very few tasks, which costs time](tables-key-ranges-of-small-files.md)
- **Open:** [A server catalog that is down or denies a table fails the expiries of other catalogs](writes-down-catalog-stops-upkeep.md)
- **Open:** [A write's unused files are not deleted if their table was dropped from a REST catalog and left metadata files behind](writes-garbage-beside-stray-metadata.md)
- **Open:** [On a REST catalog without idempotency keys, a `RENAME` that ends with `COMMIT_UNKNOWN` can keep dbt from building its model for ten minutes](writes-lost-rename-holds-back-its-source.md)
- **Open:** [`optimize` fails with `COMMIT_CONFLICT` if a `MERGE`, `UPDATE` or `DELETE` changes one of its files meanwhile](writes-optimize-beside-merge.md)
- **Open:** [On a REST catalog, an interrupted `RENAME` ends with `COMMIT_UNKNOWN` if another engine renames or drops the table meanwhile](writes-overtaken-rename-is-unknown.md)
- **Open:** [A write that is taken over as it commits, and then fails, leaves its files for an hour or two, and after a denial its table's private name too](writes-private-name-awaits-a-lease.md)
- **Open:** [In SeaweedFS's catalog, `DROP SCHEMA ... CASCADE` fails a query that is still reading one of its tables after 45 s](writes-seaweedfs-cascade-and-a-reader.md)
- **Open:** [A REST table that its server cannot load, as after its folder was deleted, cannot be dropped](writes-unloadable-table-cannot-be-dropped.md)
- **Open:** [With vended credentials, a dropped table's files can stay for good if the storage or the coordinator fails just after the drop](writes-vended-drop-leaves-files.md)
- **Open:** [Trino cannot read a view that Holdfast created with a `char(n)`, a time with over six digits, or syntax that Trino lacks](writes-views-that-trino-cannot-read.md)
- [After a restore, queries whose archived results were missing told the operator to run `holdfast adopt` again](archive-adopt-is-advised-in-vain.md)
- [A script stopped at a byte order mark that only comments or a semicolon followed](clients-byte-order-mark-is-a-statement.md)
- [Ctrl-C on a blocked pipeline left its query running](clients-ctrl-c-in-a-pipeline.md)
- [`holdfast demo` left its cluster running after SIGTERM](clients-demo-outlives-sigterm.md)
- [A coordinator with a notice can exit in the middle of a large page, which fails Trino's Python client on a slow link](clients-drain-cuts-a-page.md)
- [In JSON an infinite key of a map was `"inf"`](clients-infinite-key-of-a-map.md)
- [`to_sql(method="multi")` and dbt's seeds were refused at 50,000 integers](clients-integer-parameters-pass-the-limit.md)
- [A `PREPARE` with over about 10,000 parameters breaks the connection of Trino's clients](clients-long-prepared-statement.md)
- [A JDBC connection with 85 open prepared statements got HTTP 431 for every query](clients-many-open-statements.md)
- [`to_pandas` fails for an `interval year to month`](clients-months-do-not-reach-pandas.md)
- [A new Python connection gave up on a paused coordinator, despite `retry_seconds`](clients-new-connection-gives-up-early.md)
- [A NULL row with a `timestamp with time zone` in it gave `INTERNAL` to Trino's clients](clients-null-row-with-a-zoned-time.md)
- [The shell drops pasted statements that follow one of its own commands](clients-paste-after-a-command.md)
- [A write through Trino's protocol outlasted `query_max_run_time` while a table's bucket was down](clients-trino-write-outlasts-its-run-time.md)
- [`EXPLAIN (TYPE VALIDATE)` refuses some statements that run, and passes some that are refused](clients-validate-disagrees-with-running.md)
- [After a restore that a coordinator slept through, a ledger in a folder could name a part of the archive that the store lacked](cluster-archive-names-a-lost-run-after-a-restore.md)
- [A coordinator whose port refused connections during a short pause was taken to have exited](cluster-closed-port-passes-for-an-exit.md)
- [A query's time and end left out the seconds in which no coordinator ran](cluster-elapsed-time-lacks-an-outage.md)
- [A coordinator whose first reading of the ledger's clock came late dated its queries up to 5 s early](cluster-late-clock-dates-early.md)
- [A query of `system.runtime.history` that is live while the store is moved fails](cluster-move-fails-a-query-of-the-history.md)
- [The status of a write that ended before it was planned said `writes: false`](cluster-unplanned-write-passes-for-a-read.md)
- [A login by browser that failed showed raw JSON, with no way back](console-failed-login-shows-json.md)
- [Each Run in the console left the earlier query running](console-run-leaves-queries-running.md)
- [The chart dropped `reuse: off`](deploy-chart-drops-reuse-off.md)
- [An expression failed on a part of a group that a join was about to drop](exec-02-filter-leaves-half-a-group.md)
- [One lost worker failed a plain join with `NOT_REPEATABLE`](exec-03-filtered-scan-is-not-repeatable.md)
- [Some windows, and `ASOF` joins, fail for memory where their neighbours spill](exec-07-operators-that-do-not-spill.md)
- [A grouping above a window failed for memory under a small `--spill-bytes`, on an idle worker](exec-10-grouping-of-sorted-rows.md)
- [A `CUBE` of many columns failed for memory instead of spilling](exec-11-cube-holds-all-its-sets.md)
- [`HAVING sum(n) <> 0` did not guard a division by `sum(n)`](exec-12-select-list-is-computed-before-its-filter.md)
- [A `FULL JOIN` whose keys are mostly NULL runs out of memory](exec-full-join-of-null-keys.md)
- [A file of many long texts that compress well gives `MEMORY_LIMIT_EXCEEDED`, even for `LIMIT 1`](exec-long-texts-cannot-be-read-back.md)
- [A function of a dimension's text ran out of memory for long values that no row had](exec-long-values-that-no-row-has-exhaust-memory.md)
- [More than eight `count(DISTINCT)` in one grouping can run out of memory if the planner underestimates their values](exec-many-underestimated-distinct-counts.md)
- [A spill file that could not be created gave `INTERNAL`](exec-no-spill-file-is-internal.md)
- [Many expressions over the columns of a large dimension ran a worker out of memory](exec-results-for-dictionaries-exhaust-memory.md)
- [Two `count(DISTINCT) OVER ()` in one query failed for memory](exec-two-distinct-windows-do-not-spill.md)
- [Two `count(DISTINCT)` in one grouping failed for memory if the planner expected few values](exec-underestimated-distinct-counts.md)
- [A window that has spilled runs out of memory for the pages that it reads back](exec-window-pages-run-out-of-memory.md)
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
- [When a bulk delete timed out, each sweep read every bundle of a long query again](growth-collector-repeats-a-failed-sweep.md)
- [Each sweep listed the notes of all the writes of the last day](growth-each-sweep-lists-a-days-writes.md)
- [After thousands of writes, a new collector on a slow store is late to remove a lost file](growth-first-sweep-is-slow.md)
- [The keys that were listed for each statement grew with a table's versions of the last day](growth-metadata-is-listed-whole.md)
- [Each coordinator that takes over the collection of garbage visits every write of the last day again](growth-new-collector-visits-every-write.md)
- [A condition failed on a dropped row in a join without keys, in an outer join's `ON`, or by an overflow](known-04-guarded-condition-fails.md)
- [One worker's absurd CPU clock failed queries for good, and filled their bills](known-06-absurd-cpu-time.md)
- [Each takeover gave a query its whole `query_max_execution_time` again](known-13-takeover-resets-execution-time.md)
- [A write got 503, then 429 from another coordinator, and was then made](known-16-refused-elsewhere-and-then-run.md)
- [Four ways to starve a query, or to run a task needlessly](known-17-failing-seeds.md)
- [A task that had run out of memory waited for a place for as long as its worker was crowded](known-hungry-task-starves.md)
- [A query failed with `OUTPUT_LOST` though a live worker had the output](known-output-lost-beside-its-holder.md)
- [A query that only reads could get 503, then 429 from another coordinator, and run all the same](known-read-refused-after-503.md)
- [Python's recipe for resuming raised if the last page had been acknowledged](promises-09-python-resume-after-last-page.md)
- [The shell refused `SET SESSION` for limits, and showed the time zone as their value](promises-10-shell-session-has-no-limits.md)
- [Each loss of a coordinator let more queries run than `queries_at_once`](promises-14-takeovers-pass-queries-at-once.md)
- [One coordinator that the store refuses makes a stable one refuse sound queries for good](promises-20-refused-coordinator.md)
- [A date of `infinity` made its page a 400 in JSON, and some rows and maps raised Python's own errors](promises-22-complete-result-cannot-be-read.md)
- [`up --max-workers` with `--users` never shrank](promises-23-up-with-users-never-shrinks.md)
- [`up --config` dropped the catalogs of `[coordinator]`](promises-24-up-drops-catalogs.md)
- [A worker at a dead coordinator's address said 404 of an accepted query](promises-25-worker-at-a-coordinators-address.md)
- [An I/O error in a spill failed its query with `INTERNAL`](promises-26-disk-error-is-a-crash.md)
- [A write's files that lost stayed for ever if its query expired before a sweep got there](promises-27-expiry-strands-files.md)
- [Audit lines, expiry and the removal of files waited behind the deletion of every expired page](promises-28-audit-waits-behind-the-sweep.md)
- [With `AWS_SKIP_SIGNATURE`, the collector asked the cloud's metadata service for credentials](promises-29-unsigned-store-asks-for-credentials.md)
- [A read that got 503 while its catalog was down can get 429 when it is sent again](promises-429-after-503.md)
- [Readers that had waited for an input could together hold more than their query's limit on memory](promises-blocked-readers-pass-the-memory-limit.md)
- [A statement failed for good if a catalog's bucket refused only the coordinator that it reached](promises-bucket-refuses-one-coordinator.md)
- [A burst of any size was accepted in the second after a fleet's first worker had come](promises-burst-in-the-first-second.md)
- [A write that a Trino client cancels just as it starts could have two lines in the audit log](promises-cancelled-write-has-two-lines.md)
- [A page that was collected while it was read got `OUTPUT_LOST`, and not its query's own error](promises-collected-page-is-called-lost.md)
- [A new coordinator that reached neither its peers nor the catalog answered a cancel with `COMMIT_UNKNOWN`](promises-cut-off-newcomer-cancels.md)
- [A coordinator that alone was refused by the store failed a sound query for good, if the store then went down](promises-denial-is-final-in-an-outage.md)
- [Statements for a catalog that hung filled the queue for planning, and others' `SELECT 1` got 429](promises-down-catalog-fills-the-queue.md)
- [A flood of submissions is refused with 503 in place of 429](promises-flood-gets-503.md)
- [On a slow ledger a cut-off owner kept its write from the peer that it had offered it to](promises-handover-on-slow-ledger.md)
- [A write by Trino's protocol failed at its catalog's first error if one request for its link was hung up](promises-hang-up-fails-held-write.md)
- [An owner whose catalog hangs, or that has lost the store, passes its commit on only after 20 to 45 s](promises-hanging-commit-is-passed-on-late.md)
- [An idle fleet refuses a burst of queries whose results are kept](promises-idle-fleet-refuses-kept-results.md)
- [A query's profile and timeline showed a killed worker's tasks as running for ten more seconds](promises-killed-worker-works-on.md)
- [An output that is saved after its query has ended can stay in the store for minutes](promises-late-outputs-stay.md)
- [One lost worker made a query pass its limit on memory](promises-loss-counts-against-memory.md)
- [While one orphan had no room, what its lost owner had run stopped all of the account's queries](promises-lost-owners-count-blocks-orphans.md)
- [A complete write whose record the store had lost answered 410 at once](promises-lost-record-of-a-write-is-410.md)
- [An offered write went to the same cut-off coordinators twice before it came back to the sound one](promises-offers-pass-over-a-peer.md)
- [An accepted query fails with `OUT_OF_MEMORY` if its coordinator is lost and no other has the memory to take it over](promises-orphan-without-room-is-shed.md)
- [With pages of one row and long names, a result wrote gigabytes past its limits](promises-pages-of-one-batch.md)
- [After a takeover, a query's `tasks_finished` stood still while tasks were finishing](promises-progress-stands-after-a-takeover.md)
- [A quick read by Trino's protocol becomes two queries, with two bills, if etcd answers late](promises-quick-read-accepted-twice.md)
- [Reclaims made a broadcast join pass its limit on CPU time](promises-reclaims-count-against-cpu.md)
- [A write failed for good if the store refused its owner alone, or only once](promises-refused-owner-fails-rest-write.md)
- [Without a limit on scans or CPU, a query's status could lack a stage that was read early](promises-status-misses-a-stage-read-early.md)
- [An ended query had no audit line for as long as its owner alone was without the store](promises-storeless-owner-keeps-ended-queries.md)
- [A flood of joins with a catalog that hangs holds up the joins of other catalogs](promises-stuck-joins-hold-up-other-joins.md)
- [Joins with a catalog that hangs took all of a user's planning threads](promises-stuck-joins-take-all-threads.md)
- [A takeover charged a query's running tasks to its CPU quota again](promises-takeover-charges-a-quota-twice.md)
- [A takeover forgot what finished tasks had used, so a query passed its limit and completed](promises-takeover-forgets-usage.md)
- [A query's scanned bytes and CPU time can be undercounted if it loses its coordinator and its workers at once](promises-takeover-misses-recent-usage.md)
- [A takeover put a waiting query behind all that its user had sent later](promises-takeover-reorders-queue.md)
- [Each new owner let a paused result grow by `result_max_unread_size` again](promises-takeover-unpauses-a-result.md)
- [A time limit came up to 2 s early if a frozen coordinator woke just as its replacement started](promises-time-limit-comes-early.md)
- [After its folder of logs was removed, `up` never replaced a node](promises-up-without-its-logs.md)
- [A kept result was given to a query whose limit on memory its run would have passed](reuse-result-passes-a-memory-limit.md)
- [A user with no rights filled the store with writes that never started](security-17-held-writes-fill-store.md)
- [A type of over 16 levels gives `INTERNAL`, or a view that cannot be read](security-24-deep-types.md)
- [An admin could not explain a user's view over a view with columns hidden from that user](security-admin-cannot-explain.md)
- [A file that was added to a masked folder could lock its readers out](security-appended-file-is-a-swap.md)
- [Text that is not UTF-8 failed a reader from whom a row filter or a mask hid it](security-hidden-invalid-text-fails-a-reader.md)
- [`SHOW TABLES` listed a folder that is denied by a link within it](security-listed-despite-a-link-within.md)
- [A table that dbt had built could not be moved or renamed without locking its readers out](security-moved-model-is-locked.md)
- [With rules, one folder that could not be read stopped the tables of all catalogs](security-one-folder-stops-all-catalogs.md)
- [With dbt's temporary tables denied, a read that a swap overtook failed with `PERMISSION_DENIED`](security-overtaken-reader-is-denied.md)
- [A table under two names at once was taken for a renamed one, which locked restricted readers out](security-second-name-is-taken-for-a-rename.md)
- [Three everyday rebuilds locked restricted readers out](security-sound-rebuilds-lock-readers-out.md)
- [A masked view with `SELECT *` in a union was refused though no column had moved under its rule](security-star-over-a-cte-is-refused.md)
- [Planning panicked on a lambda that gives a boolean key of an outer join](sql-10-lambda-on-join-key.md)
- [A condition failed for a row that `EXISTS`, or a condition to its left, drops](sql-21-condition-fails-for-dropped-row.md)
- [A grouped `sum` of decimals failed although its total fits](sql-22-sum-overflows-on-the-way.md)
- [An `ASOF` join on a key of doubles failed with a message about DataFusion's operator](sql-asof-on-a-float.md)
- [A join without keys failed for a row that an earlier condition drops, if the value that it compares is never NULL](sql-bound-that-is-never-null-fails-early.md)
- [Queries failed as ambiguous if a table had a column named like `phone#2` or `__partial_0`](sql-column-has-an-internal-name.md)
- [A condition on the key of an outer join failed for a value that only the other table has](sql-condition-meets-the-other-table.md)
- [A window partitioned by a float or a map can raise an error, such as a division by zero, for a partition that an outer `WHERE` excludes](sql-condition-on-a-partition-of-floats.md)
- [A condition on a key of floats or maps did not keep an aggregate from failing for a group that it drops](sql-condition-on-a-shown-key.md)
- [A correlated subquery's `WHERE` can raise an error for a row that matches no outer row](sql-correlation-does-not-guard.md)
- [`array_agg(DISTINCT)` and `max(DISTINCT)` refused times whose zone varies by row](sql-distinct-of-zoned-times.md)
- [A division by a constant, or a cast of an infinite date, can fail for a row that a join drops](sql-division-fails-for-a-dropped-row.md)
- [An `EXISTS` or `IN` that was correlated by a field of a row failed, unless it was a plain condition of `WHERE`](sql-exists-on-a-field-of-a-row.md)
- [An aggregate over a window failed for a row that its `FILTER` drops](sql-filter-of-a-window.md)
- [A join on `a = b OR (guard AND risky = c)` failed on large tables for a row that the guard keeps away](sql-guard-of-an-alternative-key-is-lost.md)
- [A guard with arithmetic in it, such as `n - 1 <> 0`, stopped guarding](sql-guard-with-arithmetic.md)
- [The bound of a range that joins fails for a row that a comparison to its left drops](sql-guarded-bound-fails.md)
- [`x IN ((SELECT ...), NULL) OR x > ...` is refused if `x` needs a cast](sql-in-list-with-subquery-and-null.md)
- [A cast to `timestamp(9)` of a date after 2261 failed the query, though a join drops its row](sql-limit-fails-for-a-dropped-row.md)
- [`JOIN ... USING ("$path")` failed with `COLUMN_NOT_FOUND`](sql-path-in-using.md)
- [A recursion was refused if a column was never NULL, and its step made that with `CASE` or `coalesce`](sql-recursion-is-never-null.md)
- [The regular expression `(?:(?i)$)+` was called invalid](sql-regex-repeats-flags-and-an-anchor.md)
- [A correlated scalar subquery raised an error for a row that matched no outer row](sql-scalar-subquery-fails-for-another-key.md)
- [`t ANTI JOIN u` without `LEFT` or an alias was refused if `t` was named only outside its `ON`, or was not the first table](sql-semi-join-without-alias.md)
- [A select list failed for a row that a sorted `LIMIT`, `QUALIFY` or an aggregate's `FILTER` drops](sql-top-n-fails-for-a-dropped-row.md)
- [`UNNEST` above a correlated subquery failed with "Non-unnested column must exist in output schema"](sql-unnest-over-renamed-column.md)
- [An aggregate of a correlated subquery failed the query though nothing read it](sql-unread-aggregate-fails-a-subquery.md)
- [A column that nothing reads failed a correlated aggregate](sql-unused-column-fails-a-correlated-aggregate.md)
- [A window over the elements of an `unnest` in the same `SELECT` was refused](sql-window-over-elements.md)
- [A `CASE` of times in several zones failed for a row that a sorted `LIMIT` drops](sql-zoned-choice-fails-for-a-dropped-row.md)
- [Four kinds of Iceberg table that Spark or PyIceberg wrote failed with `CORRUPT_FILE`](tables-20-valid-tables-called-corrupt.md)
- [Parquet's `ENUM` was `varbinary`](tables-21-enum-is-bytes.md)
- [Seven kinds of folder that DuckDB reads were refused](tables-22-readable-folders.md)
- [A folder that one Spark job had written gave `SNAPSHOT_GONE` for good, if an attempt had left a file behind](tables-attempt-outlives-its-job.md)
- [After a `chmod` or a backup by hard links, queries of an Iceberg table on a disk failed with `SNAPSHOT_GONE`](tables-chmod-fails-later-queries.md)
- [A table of version 3 failed with `CORRUPT_FILE` once DuckDB had deleted twice from one file](tables-duckdb-counts-replaced-vectors.md)
- [A table of version 3 from which DuckDB had deleted twice failed with `CORRUPT_FILE` once it had some 70 manifests](tables-duckdbs-long-lists.md)
- [Far-apart `integer`s that DuckDB wrote with `PARQUET_VERSION v2` give `CORRUPT_FILE`](tables-duckdbs-wide-deltas.md)
- [A missing table was an outage, with Apache's REST server over a Hadoop catalog](tables-empty-answer-for-views.md)
- [An Iceberg file on a disk gave `SNAPSHOT_GONE` for as long as its time lay in the future](tables-file-with-a-future-time.md)
- [In a bucket, a folder named like `2024.parquet` or `source=a.csv` kept its table from being read](tables-folder-marker-taken-for-a-file.md)
- [A Parquet footer with Dremio's own field gives `CORRUPT_FILE`](tables-footer-with-a-forks-field.md)
- [One `Int128` column of Polars' makes its whole table `CORRUPT_FILE`](tables-int128-makes-a-table-corrupt.md)
- [A valid file with an array of maps in Parquet's old two-level layout failed with `CORRUPT_FILE`](tables-legacy-array-of-maps.md)
- [No Iceberg table into which DuckDB 1.4 had inserted could be read](tables-manifest-header-of-duckdb.md)
- [A text that is not UTF-8 was refused if it was both a key and measured, as by `length`](tables-measured-key-is-refused.md)
- [Nested namespaces could not be reached on Apache's REST server 1.11](tables-namespace-separator.md)
- [An equality delete on a field of a struct was refused](tables-nested-equality-keys.md)
- [One text that was not UTF-8 failed a whole `GROUP BY` or join on its column](tables-one-bad-byte-fails-a-grouping.md)
- [A sound file was called corrupt if a NULL element of a list or map had a required struct in it](tables-required-struct-in-a-null-element.md)
- [A folder was refused for a side folder of notes that is named like a partition](tables-side-folder-named-like-a-partition.md)
- [A slow catalog was taken for one that is down](tables-slow-catalog-taken-for-down.md)
- [A version 1 table is called corrupt if any snapshot names its manifests without a list](tables-snapshot-without-a-manifest-list.md)
- [Grouping by a sound part of a text was refused if another part of it was not UTF-8](tables-sound-part-of-a-text-is-refused.md)
- [`SHOW STATS` of a partitioned Hive table was up to five minutes old](tables-stale-statistics-of-hive.md)
- [One byte that is not UTF-8 made a column of text unreadable](tables-text-that-is-not-utf8.md)
- [A table whose current manifest list was lost could not be read as of an earlier snapshot](tables-time-travel-needs-the-current-list.md)
- [A table from which Spark had deleted a file that was listed twice failed with `CORRUPT_FILE` for good](tables-totals-that-are-too-high.md)
- [A key with two slashes in a row stopped its table](tables-two-slashes-in-a-key.md)
- [One bound that did not decode stopped an Iceberg table](tables-undecodable-bound.md)
- [An Iceberg table that lists an unknown transform gives `CORRUPT_FILE`](tables-unknown-transform-is-corrupt.md)
- [An unreadable value in a dropped row failed the query or not, by timing](tables-unreadable-value-in-a-dropped-row.md)
- [A view that had the partition `zip=007` as a number was stale after the upgrade](tables-view-of-a-padded-partition.md)
- [An Iceberg table whose totals Spark has left too high failed with `CORRUPT_FILE` after PyIceberg adds to it](tables-whole-list-taken-for-cut.md)
- [A coordinator whose clock was behind refused a fresh Iceberg file whose size its manifest has wrong](tables-wrong-clock-refuses-a-fresh-copy.md)
- [A file whose size in its manifest was wrong gave `SNAPSHOT_GONE` for ever](tables-wrong-size-in-a-manifest.md)
- [Two tests pass only if the caller's environment has cloud keys](tests-depend-on-the-callers-cloud-keys.md)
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
