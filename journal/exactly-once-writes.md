# A write happens once: prepare in the ledger, then commit by token

## The problem
A write ends in two places that share no transaction: the query's log, and the table's catalog. The owner can die or
freeze between them, an answer can be lost, and a cancel can come at any moment. The two must still agree.

## Options
Only the last was built.

| option | verdict |
|---|---|
| Commit, then record the ending | A cancel or a limit can be recorded while the commit is on its way: `cancelled`, with the rows in the table. And a successor that runs tasks again commits other files than a frozen owner does. |
| Record `complete`, then commit | A commit can be refused, and a client can read the table before it. |
| Hold a lock on the table | It needs a clock, and other engines do not take it. |
| **Record the files, commit, record the verdict** | Chosen. It costs one more write to the ledger. |

`Prepared` is an ordinary entry, so it races a cancel for one position of the log, and one of them wins. After it, every
coordinator that ever commits has the same files. The descriptions of the files are the last stage's output, as ordinary
pages, so they are durable and checked with no new code. A statement without rows is prepared by its acceptance.

A commit looks for its token in the table, and then asks for the change on condition that the table is still as it saw it. So
of any number of tries one succeeds. The token is random and not the query's id, because ids are the client's, and two
clusters can share a catalog. A property of the table has the latest 64 too, since another engine may expire the snapshot before we look.

An owner that knows that no try has left it may withdraw, which is how a catalog that is down fails a write. A successor
never knows that, and waits.

## What REST cannot do
Its protocol has no condition on a drop or a rename. We considered renaming to a name made from the token first, and
dropping that. But the rename is as unconditional as the drop, so it only moves the hole. We check the table's UUID and
the ledger just before sending, and [say what is left](../docs/writes-through-rest.md#where-rest-allows-less). Our
[own catalog](warehouse.md) has no such hole.

That was wrong: a rename has a condition on its destination, and [the protocol](bugs/writes/writes-04-verdicts-by-guess.md) now rests on it.

## How we know
The simulator's catalog loses answers and carries out requests late. 3,000 seeds of the usual mix and 1,000 of coinciding
faults broke no promise. Of 1,000 seeds, 184 break one if a commit without an answer counts as failed, and 41 if a time limit may
end a prepared write. With real processes, a proxy stops the one request that commits, before or after the catalog has seen it.

## Wrong guesses
- **That a query's id makes every client safe.** Trino's protocol has no id in its `POST`, and its clients repeat one whose
  answer is lost. For reads that only wasted work. With a proxy that drops that answer, Python's client inserted its rows
  twice. Trino is safe because a query starts at its first link. Now our writes do, and wait in the store until then, since that
  link may be asked of another coordinator. A cancel there cannot simply start the write and cancel that: clients also cancel when they
  close a statement that was refused, which might by then succeed.
- **That time since the first try is time that the catalog was down.** In one seed a slow ledger took up that time, and the
  write failed with `CATALOG_UNAVAILABLE` for no true reason.
- **That a view's summary can carry the token.** Apache's server drops it when it creates a view. It is a property too.

## Not done
A build from before writes skips `Prepared` as an entry that it does not know, and would let a cancel end a write that is
committing. Finish the upgrade from such a build before the first write.

## What the independent check found
Once it skewed coordinators' clocks, 49 of 162 writes failed. After a commit by a coordinator that was 11 minutes fast, no other could
write that table until its own clock had caught up. We had taken care that a snapshot's time rises. But we also *tried out* each change
without a snapshot, and the Iceberg library stamps that by the local clock and then finds the table's logs in its future. An append now needs no
trial, and a replacement is tried on a copy without the logs. No row was ever wrong.
