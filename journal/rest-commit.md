# The REST commit as a state machine

## The problem
Eight of the worst open bugs were in the commit to an Iceberg REST catalog, and each entry said that no fix was possible. They had one cause:
where the catalog could not tell what had happened, the commit chose the likelier story, so as to avoid `COMMIT_UNKNOWN`.

| what it saw | what it took that for | bug |
|---|---|---|
| No table | "Made, and then dropped" | [complete without its rows](bugs/writes/writes-table-dodges-every-look.md) |
| No receipt | "Not made" | [made twice](bugs/writes/writes-receipt-is-erased.md) |
| No effect of a rename | "Lost, so send it again" | [the first copy strikes later](bugs/writes-07-late-rename.md), [also for views and schemas](bugs/writes-33-late-views-and-schemas.md) |
| The same table at another URL | "The same catalog" | [made in the wrong one](bugs/writes/writes-same-table-in-another-catalog.md) |
| No answer to a look | "Not there" | [cancelled with its rows](bugs/writes/writes-restored-while-its-catalog-is-down.md) |

Where it could not choose, it [waited without end](bugs/writes/writes-wait-without-end.md). Its 1,635 lines mixed decisions with HTTP and had no Rust test. The
simulator ran a model of an `INSERT`, which could not have found any of these.

## The design
`crates/commit` decides, and has no I/O, clock or randomness. The catalog crate and the simulator both drive it, one call at a time. Its header has the five rules.

**States by hand, or by the compiler.** An `enum` of states was considered and not built. A `CREATE` has about twenty places at which it waits, most with the
same three ways out. Written as `async` functions whose only await is a call, each statement reads from top to bottom, and the wrapper that makes
`handle_reply(reply) -> Step` of that takes 60 lines. The price is that a try cannot be cloned or stored. Nothing needs that: what must outlive a try is in its note.

**Proof that a write is absent.** The first plan was to walk from `main` back to the snapshot of the planning. That has two holes. Holdfast's own replacement
has no parent, so each would look like a gap. And a commit that is rolled back and then expired leaves none. Sequence numbers have neither hole, so the walk
serves only format version 1, with the snapshot log for parents. There the second hole stays, and a write that was rolled back and erased is made again.
Either proof fails under routine expiry. So the list of tokens is a third: if it still has the token that was newest at the planning, it would have ours.
A try that ends in doubt logs the latest version that lacked the write, so the next needs only the history from there.

**Sent once.** The log says `Sent` before the request goes, and `Declined` if the catalog itself turns it down. A successor therefore knows more than it did: a
takeover alone no longer puts a rename in doubt. An owner that dies between the record and the request costs a `COMMIT_UNKNOWN`, and nothing can close that window.
The first draft waited `--stall-seconds` for a lost request. That holds the locks on both names for five minutes, so it waits 30 s.

**One bound for all catalogs.** The scheduler counts the pauses after tries that gave no verdict, and gives up at `--stall-seconds`. Tries that the ledger
failed do not count, nor does the time for which an owner was frozen.

**A restored ledger whose catalog is down.** Ending each such write at its takeover would lose writes to every restart that meets a blip. A mark in the log
would turn every later cancel into `COMMIT_UNKNOWN`. So the write is not taken over until its catalog answers. It could not commit before that anyway.

**SeaweedFS** is recognized by its answer to `/v1/config`. Without a warehouse that is `{"defaults":{},"overrides":{}}`, with no `Server` header, so a bare
server of another make is refused too, until its operator sets the option. The opposite mistake loses tables.

## What went
The private views that guarded schemas, the private namespaces in which two drops of a schema met, the rules for when another URL is the same catalog, the
detection of swaps during a search, and the guess from a stranger's folder name that a rename had moved it.

## The simulator
Each write gets a statement of any kind, and a catalog with rivals. Over a third of its requests meet a fault. 15,000 seeds over five mixes show no write
that is made twice, told wrongly or lost. [docs/internals/simulator.md](../docs/internals/simulator.md) has how often each rule is missed when it is switched off.

At first only 1 and 2 seeds of 1,000 missed the fence and the proof of absence. Denials were drawn one by one, and rivals acted at any time. Denials now
persist, and rivals prefer the moment after a lost answer, which gives 12 and 30.

The model leaves out what [docs/limits.md](../docs/writes-through-rest.md#limits-of-the-protocol) says cannot be prevented: a gateway's late replay of a request without a
condition, and rivals that act after its repeat. It also has no rename that stops half way, which the Python tests have.

## Proof after a refusal or a restore
The first design asked for proof of absence only after a lost answer. It believed a refusal, though that may be of a gateway's second copy. And the look before a takeover or
a cancel took "no receipt" and "no table" for "never made". The simulator missed both, since its rivals stood still after a repeat and it restored no ledger.

Its rivals now go on. For a restore it runs a second copy of the commit against the catalog for some steps, and throws away what that logs. The old commit then made a write twice, or
told it wrongly, in 15 of 3,000 seeds, and in 233 with restores. The new one does in none of those, nor in 10,000 with restores.

To demand proof after every request is safe, but it would turn an ordinary `INSERT` into `COMMIT_UNKNOWN` whenever another engine overtakes it and expires snapshots, on a table that has
no token yet. So there is a fourth proof, the table's metadata log. Each commit leaves a metadata file, and expiry deletes none. The commit reads them from the newest on, until one has the receipt or
reaches back to a version that lacked the write. It does so only if the other proofs fail.

| the same 3,000 seeds, 10,410 queries | `COMMIT_UNKNOWN` | complete |
|---|---|---|
| Refusals are believed, which makes some writes twice | 705 | 5,588 |
| Proof after every request | 824 | 5,524 |
| And the metadata log, which half of the expiries delete | 694 | 5,633 |

The checker now accepts `COMMIT_UNKNOWN` after an expiry only if the metadata files were deleted too. Putting a first token on the table with a commit of its own was
considered. It costs a commit, and helps neither if the property is removed nor after a restore.

One ending got worse without any fault. If a table is dropped between the commit's look and its request, the write now ends with `COMMIT_UNKNOWN`, where it had `COMMIT_CONFLICT`. A gateway's first copy
would look the same, and the table may only be out of sight, so a retry could double its rows.

After a possible restore, an empty holding no longer proves a `CREATE` by itself, since a forgotten try may have failed and purged it. The first draft demanded to find the table, and a fault
test showed that too strict for one that was dropped since. A folder that has not been purged now counts too.

The look before a takeover is now a try of the same machine that only looks. Two cases stay open: [an undone statement after a restore](bugs/writes-undone-before-a-restore.md), and
[the replay of a refused commit](bugs/writes-refused-commit-is-replayed.md).

**Fewer restarts count as possible restores.** Each new coordinator doubted every query that was live at its start, so one restart in a healthy cluster could turn a cancel into `COMMIT_UNKNOWN`.
But a running coordinator exits when its ledger is restored. A new one therefore asks its peers which queries they doubt, and doubts no others. Doubt is left only if all were down at once.
A cancel also keeps asking a failing catalog for its 5 s, where it gave up at the first error.

## What it costs
`COMMIT_UNKNOWN` in one harsh run of the independent check for each build: seed 1, 180 s of faults and then the sieges, with dev builds.

| build | writes through REST | of those, renames | writes to a warehouse | `COMMIT_UNKNOWN` |
|---|---|---|---|---|
| `30fea0d4` | 1,315 | 231 | 865 | 0 |
| `ccee3254` | 1,049 | 175 | 767 | 4 |

One was an `INSERT` in doubt whose table a rival had dropped, which the old commit would have guessed. Three were cancels of a write without an owner, whose
catalog did not answer within 5 s. That is the price of allowing for a restore that nobody declared. No rename was lost on its way, though a longer run will lose some.
The machine was heavily overloaded, and both runs failed, with 23 and 59 violations. None was a wrong row or state. In each, one was a missed reading of the audit log,
and the rest were of limits on time, except that the judge did not yet allow that `INSERT` its `COMMIT_UNKNOWN`. It does now.

The code did not shrink, as was hoped. The catalog crate and the new one have about 700 lines more than before: the calls and replies, their driver, and comments.
