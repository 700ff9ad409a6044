# A floor for upgrades, and one table of the guards against restores

**Problem.** Each release kept what let all earlier ones run beside it. Most of that was for 0.2, which has no archive: a new coordinator
watched for old heartbeats, waited an hour for silent ones, and ran without an archive meanwhile. So retiring, auditing, expiry and grouped appends each had two modes, and
every new ledger spent its first seconds in the old one. [A coordinator that woke after the hour](bugs/cluster/archive-old-coordinator-wakes.md) still ran archived queries again.

**Decision.** Only the previous release may run beside this one. `crates/ledger/src/migration.rs` refuses a ledger that has no archive and any trace of 0.2,
and `holdfast adopt` migrates it. Every other ledger has an archive before it serves, so there is one mode.

| option | why not |
|---|---|
| Keep the wait, and make it longer | No time is long enough, and the ledger grows meanwhile. |
| Migrate at start, if no old heartbeat moves | A paused coordinator looks just like a dead one. That is the bug. |
| Refuse every ledger without an archive | The previous release begins it only at its first sweep, and must upgrade with no step. |
| Tell by the ledger's identity, which 0.3 introduced | 0.3 also gives one to a ledger on which 0.2 still runs. |
| Tell by the stamp that 0.2 leaves at each start | `6e38e5b` leaves none. Its traces are the store's `cluster/sequence`, or heartbeats without an identity. |
| A command of its own | `adopt` already checks that the cluster is stopped, and that the ledger and the store are of one age. |

**What stays, against the first guess.** These looked as if they served only old programs, but stored data needs them.

| code | is needed for |
|---|---|
| `uses_private_names` and `logs_requests` of an intent | A write that was committing when its release stopped. No other engine version carries it on, but any settles it by that intent, and would otherwise call a write failed that may have been made. |
| `up`'s look at `my%20data` | A ledger and a store that are still there. Without it `up` would begin an empty cluster. |
| The queue `unaudited/` | The previous release's audit lines. It is now only read. |
| The stamp and the old sequence number | Refusing to migrate a ledger with the wrong copy of its store. Only `adopt` reads the numbers. |

A ledger that 0.3 was migrating when it stopped may keep a few keys in `user-graves/`. Nothing reads them.

**Under load.** A release build of `e79e07d1` was replaced by a debug build of `c110bb8d`, by the steps of docs/operations.md, with two coordinators and two workers in each fleet.
Ten clients inserted, updated, deleted, compacted, expired, created, renamed and dropped, in a warehouse and through REST, and sent old ids again. For a while both fleets took requests.
Each answer and the final rows were compared with a model, and each statement had one row in the history. Each case ran once, and no node was killed.

| ledger | fleets in turn | statements | failed or wrong |
|---|---|---|---|
| etcd, three members | old, new | 952 | 0 |
| A folder | old, new, old, new | 2,889 | 0 |
| etcd, begun by the new build | new, old | 1,158 | 0 |

**The guards** against restores moved to `crates/ledger/src/guards/`, whose header has the table, and none was deleted. `generation` and `sequence` both
find an old store, but neither covers the other. Only a generation decides between two copies that start at once, or sees a copy that has lost its numbers.
Only the number sees a copy that was made since the last start. The rounds of the witness read two keys fewer, since 0.2's verdict now only shuts 0.2 out.
