# Telling a restart from a restore, for one write

## The problem
After a restart of every coordinator the ledger may be an old backup, so a write that it shows as running may have been committed. Only the catalog was asked.
While that was down, a cancel was told "too late", and [the write then ran](bugs/writes-cancel-after-a-restart.md). And a REST catalog keeps no trace of a `DROP`, a rename or a view,
so after a real restore those were made again, [when repeated](bugs/writes-forgotten-drop-is-made-again.md) or [when taken over](bugs/writes-undone-before-a-restore.md).

## What was chosen
`crates/catalog/src/write/outcome.rs` is the one place that asks "was it committed?", and that records a commit's beginning and end. It has two sources besides the catalog.

**The [ticket](tickets-of-writes.md) has three states**: empty, marked before the first request to commit, and gone. Every write through REST that runs tasks has one. An empty ticket proves that no history has sent a commit,
so a cancel wins and a takeover goes ahead without the catalog. Every commit reads it, and a cancel removes it, so a clone's cancel stops the original too.

**A warehouse is the witness of the REST catalogs beside it.** It keeps each statement's step in one object, by the [fingerprint](fingerprints-of-requests.md) of its request. That one object serves a repeat, a restored log and a clone.

**A cancel that neither can answer is recorded, and gets 503.** Whoever would take the write over ends it instead. This replaced the key that bound all cancels to the first one's answer.

## What was rejected
These were judged on paper.

| idea | why not |
|---|---|
| Delete the ticket before the first request, with no third state | A crash just after that looks like a write that was made and undone. A plain restart would end sound writes with `COMMIT_UNKNOWN`. |
| Put the sequence number in the witness, and refuse a ledger that is behind | A restore would stop the whole cluster for what concerns a few statements. It proves something only if no commit passes a witness that is down. And a repeat needs the entry for each request anyway. |
| Let the witness's entry replace tickets | Most REST users have no warehouse. And a cancel needs proof that nothing was sent, so every commit would have to wait for the witness. |
| Bind a repeat to the UUID that its first run meant | Schemas have none, and a rename that was reversed has the same. Recording the outcome covers all statements. A repeat whose first run has no recorded end is refused. |
| Record a failure in the witness before the ledger has it | An owner that has been deposed may reach a verdict that its successor overturns. So only an ending that the ledger has is recorded. |
| Answer "too late", and still end the write as cancelled | [That breaks W3](bugs/writes/writes-too-late-and-then-cancelled.md). |
| End it at once with `COMMIT_UNKNOWN` | Nearly every such write has done nothing, and a little later that can be told. |

## The cost
| for a statement through REST | at planning | before its commit | after it |
|---|---|---|---|
| The ticket, if it runs tasks | one `PUT` | a `HEAD` and a `PUT` | a `DELETE`, and one at each of the collector's visits |
| The witness, if there is one | one `GET`, beside the catalog's | one `PUT`, beside the ticket's | one `PUT`, beside the ticket's |

So an `INSERT` waits for four more round trips to storage, with a witness or without, and a `DROP` for two. A test counts the witness's requests; no time was measured. A warehouse's own statements take nothing more, and each cancel of a write saves a write and a read of the ledger.

A witness that is down fails no statement. Those that are asking it wait 3 s, and then each coordinator passes it over for 30 s. They lack its protection, and the log says so.
An `INSERT` whose table's storage is down waits 2 s, and is accepted without a ticket.
