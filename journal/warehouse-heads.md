# A warehouse whose history cannot fork

## The problem
[A warehouse](warehouse.md) is safe as long as a position of its log is never free twice. A missing mount or a restore frees positions. Two losses were left open:
[an empty mount point passed for a new warehouse](bugs/writes/writes-new-ledger-without-the-mount.md), and [records that were put back hid another cluster's
write](bugs/writes/writes-two-histories-and-two-ledgers.md). The guards were costly too. A look took four requests, one after another, and a ledger's first look read every record.

## Beginning
Only an operator knows whether an empty folder is new, so `holdfast init` says so. It writes record 1, with no edits and a random token. A separate identity object was the
first idea, but it needs a migration, and one more request or a cache. Every warehouse that was ever written has a record 1, and earlier releases read an empty one.

`up` begins `local` only if nothing is at `DIR/warehouse` and its ledger knows of none. "Only if `DIR` is new" would have failed every folder of an earlier release in which
nothing had been written yet.

## Finding a fork
Only the last was built. The others were judged on paper.

| option | a look | a commit | verdict |
|---|---|---|---|
| Chained hashes alone | every record | no more | The records that come back are a sound chain, with the right last hash. Only reading the seam shows it. Random tokens chain as well as hashes do. |
| One head object, swapped by each commit | one more request | one more write | Google Cloud Storage takes about one write a second to a name, and a disk needs a lock. Putting the lost objects back with overwriting restores the old head too. |
| A marker for each writer, at its first write | a longer listing | no more | A writer that was idle through the loss has made its marker already. Markers pile up. |
| **A head under a new name for each commit; older ones are removed** | nothing more: the listing of the log's end has them | one more write and one removal, side by side | Chosen. The histories' heads have different names, so no copying overwrites one with the other. |

Version control systems without locks keep their heads this way. A head also vouches for all before it, so a first look leaps there by checkpoints. And it shows a lost
last record to a ledger that never saw it.

At first a head that was denied or overdue did not hold up the answer, since the write is visible by then and the older head stays. [That was wrong](bugs/writes/writes-acknowledged-without-a-head.md):
if lost records are put back over the write's, no head names it, and another ledger sees no fork. Such a write now ends with `COMMIT_UNKNOWN`, after `--stall-seconds`.

Giving up lost records was a file with a computed name, and a chain of ledger keys that every look followed. Now `init --accept-loss` removes the heads and the ledger's keys.
A chain that a ledger has already is followed once, at the start.

## Measured
A bucket that answers in 60 ms, 2,000 records with a head, and a new ledger for each run. Debug builds on a very busy machine, three runs each, in turn.

| | `30fea0d4` | now | owed to |
|---|---|---|---|
| Requests up to the first answer | 2,065 to 2,089 | 60 to 72 | heads |
| Time to that answer, with the cluster's start | 12.5 to 13.6 s | 3.5 to 4.4 s | heads |
| `SHOW SCHEMAS` | 0.45 to 0.47 s | 0.27 to 0.31 s | a look's requests go at once |
| `CREATE SCHEMA` | 2.10 to 2.35 s | 1.74 to 1.89 s | the same, less the head's write |

We had expected less code. The branches and the check in steps went, but `init` and the heads are longer than they were.

## Compatibility
No format changes. Earlier releases ignore heads, and read and write the same keys of the ledger, so they may run beside this one. Their commits leave the older head in place.

## What cannot be known
If a whole folder goes back to a backup, heads included, it is that backup to any ledger that never saw more. Writes there are acknowledged. Once the lost objects return, or
the other ledger looks, the warehouse is refused.
