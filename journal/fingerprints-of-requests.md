# Recognizing a write whose id the ledger has forgotten

## The problem
A restore forgets the latest queries, and their clients send them again. [An `INSERT` then ran twice](bugs/writes-backup-forgets-an-id.md). Only its table is newer than the backup.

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

## What it rests on
The table still has the name and the snapshot. Snapshots of 0.3.0 have no fingerprint. [A statement without a snapshot is made again](bugs/writes-forgotten-drop-is-made-again.md).

## The cost
About 70 bytes in each snapshot, and one pass over a table's snapshots when a write is planned. It takes no request.
