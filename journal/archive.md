# Ended queries leave the ledger

## The problem
An ended query kept 3.4 kB of etcd for a day, and a tombstone for a month. At 1,000 queries a second one account was refused after
4.4 minutes, and several filled etcd in 10 (calculated from a run with an eighth of the quota). The collector listed all of a day's pages every 30 s.

Results are easy to move. Ids are not: a client may choose any, none may run twice in 31 days, which is 2.7 billion ids, and a
fresh one should cost no read.

## Options
Only the last was built. The figures of the others are calculated.

| option | why not |
|---|---|
| Move results, keep tombstones | 600 bytes each fill etcd in an hour |
| An object for each id | A write and a read for each query, and $430 a day |
| A time in each id, and no memory of old ones | Clients choose their ids, and nothing may be decided by a wall clock |
| SlateDB | It has one writer at a time and keeps its manifest in the store. The fence below needs the manifest's version in the acceptance's own transaction. |
| One Bloom filter of all ids | 3 to 7 GB in each coordinator |
| **Sorted runs with a filter for each table, and the manifest in the ledger** | |

No structure tells arbitrary fresh ids from used ones in constant memory. But filters that are partitioned by key range and loaded on demand
come close for ids that begin with their time: new ones fall into one table of each run. So our own ids now do, and no rule depends on it.
Random ids take 2.5 bytes each, in a cache of 256 MiB. That is 37 a second for good, or 1,000 a second for 28 hours. **Beyond that
each submission reads filters from the store, more of them as the archive grows.** Nothing has been run at that size. The way out
would be merges that partition old runs by key, so that a lookup asks one table and not one of each run.

## The fence
`ended/<query>` was what refused a repeat, and a deposed owner's record. Now it goes, so:

- The mark `cluster/purged` is raised to a manifest's version before the keys of its queries go. An acceptance looks its id up in the
  manifest that it has, and is conditional on the mark being no higher. Keys go one round after their batch, so the condition seldom fails.
- On etcd a later record is conditional on the live key instead. The first design used the mark for these too, but then a coordinator that is
  cut off from the store could not have finished its queries. A folder cannot do this, since a refused key can be seen there.
- A page can be acknowledged after its query has moved. That gives the id a new entry, and the mark is deleted only if it has not risen since.

`crates/ledger/src/archive/simulation.rs` runs the real code over a back end that stalls and fails by a seed, atomic or not. 1,000 seeds
pass. With the condition ignored for acceptances, for later records or for acknowledgements, a promise broke by seed 10 on both kinds.

## Earlier releases
They check only their key and `ended/<query>`, so no transaction can fence them. The one thing that all of them look at, at start and twice
a second, is the verdict of a ledger that has gone back in time, and the archive writes that. Its message misleads, but a changed pairing would
not have stopped a running `6e38e5b`. An old coordinator that sees the verdict writes it again in its own form, so this release has moved its own verdict to another key.

With `30fea0d4` on etcd: beside two old coordinators nothing was archived. With one killed and one frozen, the archive began after 62 s. The frozen one was
woken with an archived `INSERT` in its socket, and exited without accepting it. It could win that race, so readers let the archive overrule a live key.

Migrating `6e38e5b`'s ledger found a listing key whose query was a tombstone. Such keys are now removed whatever their age.

## Figures
On a machine with a load of 60 to 150 on 32 cores, so only counts are worth much.

| run | result |
|---|---|
| `tiles-steady`, 1,000 a second offered for 150 s | The machine bore 470 a second, and the rest were refused. etcd's peak in each 30 s was 79, 150, 132, 103 and 96 MiB. 0.011 store writes for each query that ran. |
| The same: the largest coordinator | 377 to 765 MiB, **not flat**. At 120 a second it grew by 23 MiB in 27 s, and by 7 with a log cache of 2 MiB, so most of it is that cache filling. Its plateau was not reached. |
| 400 a second for 50 s, with the collector frozen twice and killed, a full store and etcd's leader frozen | None of 20,000 failed or was wrong, and each has one audit line. 3,000 repeats all got 200. 8 s later etcd had no key of any query. |
