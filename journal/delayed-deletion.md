# Files wait before they are deleted

An engine that imports another table's files announces nothing before its commit. [The gate](deletion-gate.md) therefore cannot see an import that is under way, and a `DROP` through REST or an expiry
deleted its files within milliseconds. Only a warehouse's `DROP` waited. Now all three wait for `--deletion-delay-seconds`, and ask the gate again.

## What remembers them
| | kept in | why there |
|---|---|---|
| When | The statement's verdict in the ledger, and its note in the store | A warehouse's `DROP` and the leases of failed writes already waited so, and any coordinator's collector finds them. |
| Which files | A list beside the table's metadata, `_dropped-TOKEN.json` or `_expired-TOKEN.json` | Other statements must find it from the table: see below. A `DROP` that could not purge already wrote such a list. |

A warehouse's `DROP` needs no list, since its whole folder goes. To keep some statement's files for longer, change `Catalog::deletion_delay`.

| option | verdict |
|---|---|
| Let the statement wait | It would end an hour after its commit. |
| No list: work the files out again from the expiry's candidates | A candidate that was spared, and that a later expiry removed, would get no wait of its own. Nor could other statements know of the files. |
| Keep every dropped table under its private name | Other engines would see a namespace for each `DROP` of the last hour, and each check would load those tables. It is done only with vended credentials, which end with the table's name. |
| **The catalog forgets the table at once, and the collector deletes the listed files** | Chosen. If the storage refuses the list or a trial deletion, the catalog purges at once as before. |

None of the others was built.

## What a delay would have broken
- `remove_orphan_files` is usually scheduled right after an expiry, and would have taken the waiting files, which are old and in no snapshot. It spares those of a list that is younger than its threshold.
- Erasure. An earlier expiry may have left an older copy of the rows waiting. So `0s` finishes every list of the table, also if it has no snapshot to remove.
- A purge knows only the files that the last metadata leads to. So a `DROP` adds the files of the table's lists.
- A folder with metadata and no table meant that another catalog may have taken it over, so the files of an `INSERT` that lost to the `DROP` would have stayed for good. The list of a `DROP` now tells the two apart.

An expiry still checks the other tables before its commit and after it, though only the collector's check decides. So a table that cannot be checked fails the statement, and is not just a line in the log an hour later.
