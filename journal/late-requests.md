# Requests that outlive their statements

## The problem
[The commit](rest-commit.md) stopped only those requests that had gone unanswered, and only where the protocol has a condition. That left
[a refused commit that a gateway replays](bugs/writes-refused-commit-is-replayed.md), [late renames](bugs/writes-07-late-rename.md), and
[late views and schemas](bugs/writes-33-late-views-and-schemas.md). Each could undo a statement that had been confirmed since, and the first could leave a table without its files.

## A fence after every request
A write that fails now stops its requests though the catalog has answered them all: with an empty snapshot, by moving its holding on, or by dropping its private namespace. If the catalog denies that too, the
write still fails with its own error. `COMMIT_UNKNOWN` for each missing right would hide the commonest mistake behind the rarest fault. Its note then keeps its files until `main` has moved.

## Renames and schemas
| option | stops | why not |
|---|---|---|
| Rename in two steps, through a private namespace | Every late or replayed copy | Each rename, without any fault, leaves the table with neither name for a moment. Listings miss it, its schema looks empty and can be dropped, and a lost right or an outage leaves it hidden. Not built. |
| Keep both names locked until the effect shows or an admin frees them | Late requests, for ever | A request that was really lost never shows, and a reclaimed coordinator is enough to lose one. Every run of dbt would fail until somebody came. Not built. |
| Refuse every statement that gives the old name, for a while | Late requests, for that while | dbt renames the model away and is then refused the second rename, so the model is missing. Not built. |
| **Refuse only what would let the request do harm, for ten minutes** | The same | |

A late rename needs another relation at its source *and* a free destination. After a lost `model → backup`, dbt's next run does both renames, and only its drop of the backup is refused.
The refusal comes at once and says how long it lasts, since a statement that waited could not be cancelled. Ten minutes is a guess at how long a proxy can hold a request, and was not measured.

The ledger lists such a statement in the step that frees its locks, so a statement that ends normally pays one read and no write. Names count in every catalog, as one server may have several addresses.

## Views have a condition after all
The protocol's only requirement on a view is its UUID. But Iceberg's Java library applies a request's updates all or not at all, and two of them can fail: choosing a version that the view lacks, and
choosing "the last added" when the view already had that very version. Together they make a compare-and-swap. A request chooses a version X, adds a copy of X that is the same whoever
makes it, and chooses the last added. Only the first request on X gets past that, and X leaves the history before its copy, the *guard*, does. The price is one more version for each change, so a history of ten holds five.

X was at first Holdfast's latest version. But a server makes up the summary of a new view's, so after another engine's replacement two requests chose different versions, and both succeeded. X is now the oldest version that has no guard,
which no later version changes. That also stops a request after another engine's replacement, from a view's ninth change on: X is then the version that this expires.

| to stop a request before that | why not |
|---|---|
| Keep a history of one version, or fill it with copies | It erases what users may want to roll back to. |
| Ask for the next id, and fail if it is taken | The server takes the next free one instead, and the version that has the id is a valid choice. |
| **Add the guard alone, before the statement ends** | |

That request changes no view, so it may be late itself. It is sent only if the current version stays in the history, as some servers expire the oldest whichever it is. The statement still ends with `COMMIT_UNKNOWN`:
a server that lacks the checks takes the guard just the same.

### Comments on a whole view
Such a comment is a property, and each check above has to make some version current. A comment that did so would, when late, bring back an older query on every server that lacks the checks, where now it brings back only an older comment.
The one check that chooses no version needs a new schema for each request, and schemas never expire. So a lost comment holds back a different one for ten minutes, and a comment after a lost replacement first adds that one's guard.

## What the simulator found
It now replays the requests that make each kind of change, also refused ones, and its rivals go on after a repeat. It no longer excuses a rename that moved another table, or `COMMIT_UNKNOWN` where
neither a request was sent nor an owner was lost that was ready to send one. With the fence for rows and `CREATE` in place, 4 of 1,000 seeds still broke a promise. The two that were read were refused `DROP`s whose rename
was replayed: one before its namespace was removed, and one that had been denied a namespace. A `DROP` now closes its holding before it fails. The checker names the cases that stay open, and leaves out only those.

A review found that it left out more: every check once a rename had been replayed, and a replayed commit after any denial. It now leaves out only what the replay of a request without a condition has done itself,
and a replay after the denial of the very request that would have stopped it. Half of its servers ignore a view's guard.
