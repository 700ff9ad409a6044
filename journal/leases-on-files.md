# When a failed write's files may go

## The problem
A clone that was never [declared](adopt.md) carries on its original's writes. If it alone fails one, its collector deletes files that the original is committing.
Manifest lists were named for the coordinator that had *prepared* the write, and a collector spared the files only beside another preparer's list. That left
[three losses](bugs/writes/writes-clone-of-a-prepared-write.md): a clone that was made after the write was prepared, storage that refused the collector's marker, and the
private names of a `CREATE TABLE` through REST, which were purged without any look.

## The options
Only the last was built. The others were judged on paper.

| option | verdict |
|---|---|
| Age alone, as in SlateDB: garbage stays for a time, and no commit is sent after half of it | The least code, and no marker. But a clone can be made while a write still runs, so *every* failed or cancelled write must wait, for twice as long as a write may run: a day by default. A `CREATE TABLE AS` that has filled a disk would leave it full for that day, against promise W5. A write whose cluster was down for 12 hours would fail. |
| Age only for writes that were prepared | A clone that cancels a running write still deletes the files that both have. |
| Deleting a file that was made at acceptance, in place of writing a marker | It would work on storage that is full. But every write would pay two more requests, and a write that was cancelled since a backup could never run again. |
| One object that says "commit" or "abort", created if absent | Not every table's storage honours that condition, and the object could never be removed. |
| **A manifest list is a lease of one hour** | Chosen. The time runs from each try and not from the write's start, so it can be short, and it bounds no write. |

Without a wait, two clusters can exclude each other only through the storage. So the marker stays, and is now required.

## Who may ignore a lease
The first thought was that any owner in the query's log is this cluster's own. That is the old bug again: an owner from before the clone is in both logs, and alive in one.
Only the owner that *ended* the write is certain to send nothing more. So lists are named for the owner that writes them, and the log no longer keeps the preparer.
A warehouse's receipt, or the write's snapshot in the table, shuts out every cluster, and ends all leases at once.

A cluster without a clone therefore waits only if a write is taken over while it commits, and then fails without a receipt. Its files, and through REST [sometimes](tombstones-of-tables.md) a new table's private name, stay for an hour. On a table that exists
they also stay until `main` has moved, since the catalog would take a late commit until then.

## What else it took
- An empty holding was the receipt of a `CREATE`. Once another history may purge it, it is none: the original would say `complete` of a table that does not exist. So the table is
  looked for after a restart, after half an hour, and if the rename was never sent. If it is not found the statement ends with `COMMIT_UNKNOWN`.
- A try that found a private table went on without writing a list, and so without a lease. It now builds first.
- That try then met the marker of a clone that was only waiting, and failed for no reason. So a collector looks for leases before it writes the marker too.
- A declared copy used to leave the files of unfinished writes for good. The lease makes collecting them safe at any time, but the marker would fail the original's write.
  So the copy first waits out the time limit and an hour.

Less code was expected, and that was wrong again. The guess went, but the wait, the check of private names and the collection after a restore are new.

## In a warehouse
Its log is the object that says "commit" or "abort", and is never removed anyway. So a cluster that ends a write without committing it records a refusal there, and then needs neither a marker nor a wait.
Leases remain for when it cannot, as on a disk that is full of the very files that are to go.

| who ends the write | records the refusal | why then |
|---|---|---|
| A cancel, at a coordinator that has inherited the write | after the ledger, for up to 5 s | This may be the clone, so it looks first: if the log has the commit, the write is `complete`. A refusal before the ledger [failed the cluster's own writes](bugs/writes/writes-cancel-refuses-its-own-write.md). |
| Any other cancel | after the ledger, for up to 1 s before it answers | In the other order the write's own owner could prepare it meanwhile, and the cancel would be too late for a write that it had stopped. |
| A limit or a failure | at the next sweep | The scheduler decides without I/O, and must also while the catalog is down. |

## What it rests on
- The two clusters have different coordinators. A clone of a machine's *memory* has the same ones.
- Both see the same catalog. A copy of the catalog's own database, over the same files, defeats any engine's collector.
- Storage takes an empty file. While it does not, a failed write's files stay.
