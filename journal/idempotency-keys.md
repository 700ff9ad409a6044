# Idempotency keys

## The problem
Ten open bugs had one cause. A rename, a change of a view and a request for a schema have no condition, so [the commit](rest-commit.md) sent each once. A lost one ended with `COMMIT_UNKNOWN`, and
[a late or replayed one](late-requests.md) could undo a later statement. A coordinator that was reclaimed during dbt's `RENAME` was enough. The entries said that no tested server heeds `Idempotency-Key`.
That was true only of the release that the tests pinned: Apache's 1.11 heeds it on every change.

## What a key promises
The specification has a server record each success and each lasting refusal, and no 5xx. A later copy gets an equivalent answer, whose body may show a newer state. Servers differ, as their source shows:

| server | records |
|---|---|
| Apache's reference server, 1.11 | Every answer, also a 500, in memory. It does not announce its keys. |
| Lakekeeper (read, not run) | Only successes, in the change's transaction. It makes the answer to a copy anew. |

So a denial, a throttle or "in progress" says nothing of an earlier copy, and after a 500 a refusal is not believed. Nor is "not found" for a view or a new schema, which may be the answer to a copy of a success.
At first a refused repeat was taken for proof that the change was another engine's. [A server that restarts without its keys](bugs/writes/writes-catalog-forgets-its-keys.md) disproved that, so it now ends with `COMMIT_UNKNOWN`.

## Where to repeat
| option | why not |
|---|---|
| In the HTTP client, at once | A successor could not. And a repeat may be the first copy to arrive: after a timeout of 12 s it would rename whichever table has the name by then. |
| Derive each key from the token and a count | A successor does not know the count, and would be given the old refusals of all earlier keys. |
| Log every request's key | It adds a write of the ledger to each `INSERT`, whose request has a condition and which a successor builds anew. |
| **Log the key where a later try must send the same request, and repeat after a look** | |

The owner's next try and a successor's first thus take one path. A request without a condition was logged before, so its key costs no write. It costs one `GET /v1/config`, and a `CREATE` pays that and one write.
An `INSERT` pays nothing. A note of an earlier release has no key, so its request is not repeated.

## How old a key is
A repeat under a forgotten key is a new request, and its refusal would be taken for proof. So the age needs an upper bound.

| clock | why not |
|---|---|
| The node's wall clock, or the time in the UUID | A successor's may be anything. |
| How long the commit has lasted, or the ledger's clock | Both stand still while the cluster is down, and the catalog's does not. They are lower bounds. |
| The ledger's, and no repeat once every coordinator has restarted | A cluster with one coordinator would gain nothing from keys at a takeover. |
| **The `Date` of the catalog's answer to `/v1/config`** | It is the clock by which the key expires. The same answer shows whether the server still has keys. |

The age is checked before a repeat, and again after a refusal, in case the coordinator was paused. Half of the lifetime is slack. A lifetime under ten minutes counts as none for repeats: the statement would be
`complete` while its first copy is still expected, without the guard that `COMMIT_UNKNOWN` sets.

## Results
Of the 44 tests that came with the keys, 38 fail on `e79e07d1`. The other six check that nothing is repeated or believed where it must not be.

Half of the simulator's catalogs now have keys, and some forget them at a takeover. While one keeps them, the checker excuses neither a replay of an answered request, nor a second copy's refusal, nor success for a rival's change.
No promise broke in 5,000 seeds, nor in 2,000 with restores. Without the check of a key's age, 9 of 4,000 seeds broke one, and 5 do since a refused repeat is no longer believed.

The checker at first allowed no `COMMIT_UNKNOWN` at all on such a catalog without a rival or a denial. That was wrong: in one seed a gateway replayed a `DROP SCHEMA` that had been throttled. A throttled request is not in doubt, and its key is
not recorded. It keeps its key for the next attempt, but nobody asks about a schema that is gone.

## Without keys
**A probe before a first commit** was built, since [a denial](bugs/writes-refused-commit-is-replayed.md) is recorded under no key. A commit without updates would not do: a server may grant rights by the kind of update, and deny the empty one to a writer that
may append. So the probe is the commit itself, with a UUID that no table has. It is left out where the coordinator has committed to the table within ten minutes, and where nobody signs in.

**A placeholder after a `DROP`** was not built. A view at the private name would stop [a replay of the whole `DROP`](bugs/writes-replayed-drop-takes-the-next-table.md) for as long as it stays. But every `DROP` would then leave a namespace and a view
that other engines list for ten minutes, where the manual says that traces go with the statement. And the replayed `DELETE` of a `DROP VIEW` removes the placeholder itself.

**Registering a table that SeaweedFS has lost** does not work. Of 16 pairs of renames to one name that were sent to release 4.48 at once, 5 lost a table, whose last metadata file stayed. Registering that file succeeded all five times,
under the old name or a new one, and gave a table with a new UUID, no columns and no rows. That would turn a missing table into a wrong answer.
