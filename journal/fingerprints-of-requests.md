# Recognizing a write whose id the ledger has forgotten

## The problem
A restore forgets the latest queries, and their clients send them again. [An `INSERT` then ran twice](bugs/writes/writes-backup-forgets-an-id.md). Only its table is newer than the backup.

## What was chosen
Each snapshot's summary has `holdfast.request`: a digest of the ledger's pairing, the id, the user, the session and the SQL, and the time of the acceptance on the ledger's clock.
Planning has the table's metadata already, and looks for the digest. If it is there, the statement has nothing left to do, and completes with the first run's count.
This is always on, so it also covers a restore that nobody declared, and a copy that is sent its original's request.

## What was rejected
| idea | why not |
|---|---|
| Look for `holdfast.query-id` | Another cluster or user may have the same id, and their write would be dropped in silence. |
| Leave the ledger out of the digest, to cover a new and empty one | Two clusters can send one text under one id, and read different tables with it. |
| Go by the snapshot's time | An id is free again by the ledger's clock, which stands still in an outage. |
| Refuse the repeat | A refused write counts as failed, and its client would send it under a new id. |
| Derive the write's token from the request | A run that failed before the restore would share its folder and its receipt with the next. |

## In a warehouse
A `DROP`, a rename or a view leaves no snapshot, and a table may be renamed. So before each commit a warehouse gets `_requests/DIGEST.json`, with the statement's token, its count and a position in the log.
Planning reads that beside its look at the catalog. If it is there, the log says whether the statement was made.

A statement that found nothing to do has an entry too. Otherwise a job that sends `DROP TABLE IF EXISTS` and `CREATE TABLE` again would drop its table, and skip the creation.

| idea | why not |
|---|---|
| Search the records after the last that the restored ledger has seen | A running backup also forgets the queries that were archived between its two copies, and their records are earlier. |
| Keep the digests in the log's checkpoints | Each new coordinator would read a month of them before its first write. |
| Index only statements without a snapshot | A job that fills a table and then renames it would fail at its `INSERT`, which was made. |
| Write the entry after the record | A cluster that is lost between the two is just the one that gets restored. |

## What it rests on
Through REST, the table still has the name and the snapshot, and any other statement [needs a witness](witness-and-tickets.md). Writes by 0.3.0 have no fingerprint.
A restore sets the ledger's clock back, so the id of a forgotten write stays taken for longer by the time that was lost.
A warehouse whose storage denies `_requests/` has only its snapshots too.

## The cost
About 70 bytes in each snapshot, and one pass over a table's snapshots when a write is planned. In a warehouse each statement also takes a read, beside others, and a write before its commit.
The entry stays for good, like the statement's record.
