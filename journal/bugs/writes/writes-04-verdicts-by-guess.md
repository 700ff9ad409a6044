# Through REST a write was made twice, or was not what its state said, and live files were deleted
Kind: loss. State: fixed. Also: writes-05, writes-06, writes-08, writes-09, writes-13

**Found by** an outside check of `6e38e5b`.

**Showed.** A commit that a gateway repeated was answered 409, the next look missed, and its live manifest list was deleted (04). A gateway's
bare 404 decided a commit (05). An `INSERT` failed, and then its late request landed (06). One was applied twice after an expiry (08). After a lost
answer and another statement, a table was created twice, and two `DROP`s were both `complete` (09). A commit to another branch failed an append (13).
A late `DROP` purged the next table of its name, and a late `CREATE` brought a dropped one back ([07](../writes-07-late-rename.md)).

**Cause.** Status codes were taken as proof, nothing shut out a request that had gone unanswered, and where no trace was left the commit guessed.

**Fix.** A new protocol, in `catalog/metastore/rest/commit/`. Only a look at the catalog settles a step, and an error is the catalog's only with
Iceberg's body. A refusal is believed the second time, of a table that has not changed in between. A receipt stays in the catalog until a *note* in
the query's log has the verdict.

| statement | receipt | how a request that is unaccounted for is shut out |
|---|---|---|
| `INSERT`, replacing a table | A tag, which expiry spares. The table is searched for by its UUID. | An empty snapshot moves `main`. A tag as the fence needs a snapshot to name, and could never be removed. |
| `CREATE` | The private name that the ledger has is empty. | That name is the rename's source, and the relation is moved on from it. |
| `DROP` | The private namespace that the ledger has holds that UUID. Only then is it purged, there. | That namespace is the rename's destination, and is removed. |

A private name is relied on only if a single request has ever asked for it, and that has been seen to arrive. So it holds with the first request
of every step late. Only a replay of several requests that were all carried out and answered already could drop a new table, and no protocol can
tell that from a second `DROP`. Creating within a private namespace would save a rename, but SeaweedFS deletes the metadata with that
namespace, and every `CREATE` would need the right to make one. If somebody removes the tag too, the manifest list still tells, until that is rewritten.

Siblings: a lasting error, such as metadata that cannot be parsed, kept a commit in doubt for ever. The receipt is now read without parsing the
rest, `CREATE SCHEMA "a..b"` is refused at once, and what is left ends with `COMMIT_UNKNOWN` after `--stall-seconds`. A ledger that took over 2 s for a read
failed every write. An upgrade of the format between look and commit failed as 13 did. A `DROP` that was committing showed as `queued`.

**Cost.** The ledger has a new entry, `Noted`, which earlier versions skip. The server must take renames and tags. A new table's folder is named
`NAME_holdfast_private_TOKEN`. Each `INSERT` makes two metadata files. A commit whose table has lost its name loads every table of the catalog, twice if
it was dropped. The collector lists the schema at each visit to a `CREATE` or a `DROP`. The times are medians of 30, with Apache's server on a busy machine:

| statement | looks | changes | notes | ms |
|---|---|---|---|---|
| `INSERT` | 2, now 3 | 1, now 2 | 1 | 94, now 121 |
| `CREATE TABLE AS` | 5, now 19 | 2, now 4 | 2 | 89, now 135 |
| `CREATE VIEW` | 5, now 19 | 1, now 3 | 2 | 62, now 99 |
| `DROP TABLE` | 2, now 7 | 1, now 4 | 2 | 120, now 128 |
| `DROP VIEW` | 4, now 9 | 1, now 4 | 2 | 43, now 73 |
| `RENAME` | 7, now 15 | 1, now 2 | 1 | |
| `CREATE SCHEMA`; `DROP SCHEMA` | 2, now 4; 4, now 10 | 1 | 0 | 24, now 32; 23, now 33 |

**Test.** `tests/faults/test_rest_commits.py::test_any_one_request_may_be_lost_repeated_or_late`, and most of that file
