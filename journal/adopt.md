# Telling a move from a copy

## The problem
A cluster that starts on a copy of its ledger and store cannot know whether it was moved, restored or cloned. Three mechanisms tried to get by without knowing:

| mechanism | for | what it missed |
|---|---|---|
| A chain of stamps, in the store and the ledger | An old copy of the store; a client that fails over to a copy | [A copy that was made after the client last asked](bugs/clients/clients-python-fails-over-to-a-copy.md) |
| The preparing coordinator's id in the names of manifest lists | A copy's collector beside the original's commit | [A copy that was made after the write was prepared](bugs/writes/writes-copy-of-a-committing-write.md) |
| A collector's marker in the write's folder | The same race, the other way round | Storage that refuses the marker |

Besides, every commit and every worker's link rewrote the object `cluster/sequence`, [which Google Cloud Storage throttles](bugs/writes/writes-sequence-number-is-throttled.md).

## What was chosen
The ledger records an id and a location, and elsewhere the cluster starts only after `holdfast adopt`. None of the other options below was built.

| what is a location? | verdict |
|---|---|
| The URLs as they are typed | Replacing a member of etcd would stop the cluster. |
| With the store's endpoint | Nodes of one cluster may use different endpoints. |
| With a folder's inode, or the machine's id | It would catch a clone at the same path. But some file systems and all containers change those, and a restart must need no operator. |
| **A real path, etcd's cluster id and prefix, a bucket's URL** | Chosen. |

| what does a copy do with a write that was live? | verdict |
|---|---|
| Keep a failed write's files for days, and send no commit after half of that | Safety would rest on a clock, and every cluster would keep its garbage for the sake of copies. |
| Run it, but never collect it | This was the first plan, and it is wrong. The original knows nothing of the copy, so *its* collector can delete what the copy is committing. |
| Have `adopt` end it with `COMMIT_UNKNOWN` | The least code, but a write whose rows are plainly there should be `complete`, and the command has no catalogs. |
| **List its token. Coordinators only look at the table, and end it.** | Chosen. The price is that after a restore such a write must be submitted again, and its files were never collected, until [leases](leases-on-files.md) made that safe. |

Writes that had ended need nothing: both clusters agree on their garbage.

`adopt` takes effect in one write to the ledger. A first design put the identity in the store too. Then one `adopt` with a copied ledger and the production store
would have stopped production. As it is, the copy's coordinator asks a running peer to raise the sequence number, and is refused.

The sequence number moved into the names of objects, with the cluster's id. That also replaces the two uses of stamps that the location does not cover. A worker
tells a busy copy's store by the id. A coordinator tells an old store at the same URL by its generation: see below.

## Numbers
The median of nine `INSERT`s, with five coordinators on a mock bucket, in dev builds:

| | any rate of writes | one write a second to a name | writes refused |
|---|---|---|---|
| One object, rewritten | 0.05 s | 2.23 s | 108 |
| The number in the name | 0.05 s | 0.06 s | 0 |

A raise now costs a listing in place of a read, and a batch of deletions every twelfth time.
Less code was expected, and that was wrong: the crates lost 616 lines of source and gained 742, since the command and its refusals are new.

## What the first version got wrong
- The marker also guarded a clone at the very same location, for writes that were not prepared yet. Nothing forces `adopt` there, so [the marker is back](bugs/writes/writes-undeclared-clone-deletes-files.md).
- The stamps were a compare-and-swap, and the number that a start confirmed in the ledger was a maximum. So two coordinators that started within one round trip, on two copies of a store with
  one URL, could both pass. A start now [begins a generation](bugs/recovery/faults-two-starts-with-one-url.md), which is a compare-and-swap again.
