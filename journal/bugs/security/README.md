# Fixed bugs: Security

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [An outage of the store cut the texts of audit lines for good](promises-outage-cuts-audit-lines.md)
- [A burst of `USE` made the audit log drop final refusals](security-06-audit-drops-refusals.md)
- [While the store took no writes, a final refusal was lost from the audit log with its coordinator](security-refusal-lost-with-its-coordinator.md)

## Security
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

## A node ends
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

## A query or a node is stuck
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

## Other promises
- [Audit lines, expiry and the removal of files waited behind the deletion of every expired page](promises-28-audit-waits-behind-the-sweep.md)
- [With `AWS_SKIP_SIGNATURE`, the collector asked the cloud's metadata service for credentials](promises-29-unsigned-store-asks-for-credentials.md)
- [A write that a Trino client cancels just as it starts could have two lines in the audit log](promises-cancelled-write-has-two-lines.md)
- [A query that made shared partial results could pass its time limit, if other viewers' rows met one much repeated key of a joined table](reuse-shared-join-meets-a-repeated-key.md)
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
