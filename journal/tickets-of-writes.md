# Knowing a write that was made and undone since a backup

## The problem
A ledger and its store are restored in place to a time when a write ran, and nobody says so. A REST catalog is then asked whether it has the write. If the new table has been purged since, or a table of
format version 1 was rolled back and expired, it shows nothing, and [the write was made again](bugs/writes-undone-before-a-restore.md). An ordinary restart looks the same, and there the write must run on.

## What was chosen
Whatever mark a write leaves can be erased with it. An absence cannot. So such a write has a *ticket*, an empty file `_pending-TOKEN` in its own folder or its table's `metadata/`, from before its acceptance until it has an outcome.
A coordinator that has inherited the write, finds no try in its log, no trace in the catalog and no ticket ends it with `COMMIT_UNKNOWN`.

A write that was cancelled since the backup ends so too. It used to run again, though its client had been told that it never would.

Tickets were later [given to every write of rows, with a third state](witness-and-tickets.md).

## What was rejected
These were judged on paper.

| idea | why not |
|---|---|
| A rising number in the schema's properties, compared with the ledger's | Each cluster would leave a property on every schema for good, and each statement would need the right to set it. It goes with a dropped schema. A restored ledger's own statements raise it again, so the finding would have to be stored. |
| The same in a schema of Holdfast's own | Other engines and users would see it, and many catalogs let no client create one. |
| For version 1, read the metadata log back to the file that the write was planned on | The log is short and its files are deleted. A busy table would then fail sound writes after a restart. |
| A file that says "made", beside the table | Some catalogs purge the whole folder, and with the others it would stay for ever. |

## What it rests on
- Nobody else deletes the ticket while the write is live. Whoever does would delete its data files too.
- If storage refuses the file, the write is accepted without a ticket.
- A disk that is not mounted has no ticket either, [which the first version forgot](bugs/writes/writes-ticket-and-a-missing-disk.md). So the intent has the inode of a folder above it. Where that has changed, tickets prove nothing.
- SeaweedFS's table buckets take only Parquet's names, and its catalog is their folders. It gets no tickets.

## The cost
A write and a deletion for each `CREATE TABLE` through REST, and for each write to a table of version 1. Such a statement gets 503 while its table's storage is down, where it used to be accepted and wait.
