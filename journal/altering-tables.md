# Altering tables

## The problem
No column, property or comment could be changed, and dbt could drop no schema. Each such statement must be made exactly once, also through REST, where a
request may be lost, repeated or late.

## An alteration is a write of no rows
A REST commit can demand a schema id, a spec id or the snapshot of a reference, but nothing of a property. Ids come back, too: a column that is added and dropped
returns the table to its old schema. So a late copy of a bare `COMMENT ON` would undo the next one.

| option | against it |
|---|---|
| Send the bare updates once, as a rename is sent | Each lost request costs 30 s and `COMMIT_UNKNOWN`, and a gateway's replay still strikes. |
| Create a tag, and let the change demand and remove it | A new state machine, with two commits and a fresh name for each try. A table without a snapshot can have no tag. |
| **Add an empty snapshot beside the updates** | `"t$snapshots"` has a row that Trino would not add, and a manifest list is written. |

Only the last was built. It needs nothing new in `crates/commit`: the tag, the tokens, the proof of absence and the fence all apply, and the simulator covers them.
The warehouse does the same, so that there is one path.

The intent keeps the change by its names, and each round applies it to the table that it has just loaded. With a finished schema in the intent, the second of two
`ADD COLUMN`s would have to fail. A `CREATE OR REPLACE` that reads its own table passes empty appends, and would have brought a dropped column back. So the snapshot is marked, and counts as a change.

## CASCADE
The rights are checked on the tables that the planning has found, so only those are dropped. A warehouse needs one record. REST has no such request, so there it is a series of
ordinary drops that share one note. It cannot be undone half way, and `failed` promises that nothing changed, so a later failure is `COMMIT_UNKNOWN`.

## The schema's property
Trino 476 fails at `SHOW CREATE SCHEMA` if a schema has any property but `location`. A `CREATE` needs one there, to tell the schema from one that the server has made up. If statements shared a mark, the first
to remove it would fail the others with `SCHEMA_NOT_FOUND`. So each has its own, which costs five more requests in a schema without properties.

`CREATE SCHEMA` still leaves its token. To remove that would turn a statement that a restored ledger has forgotten from `complete` into `COMMIT_UNKNOWN`.

## Sorting
The writer already holds rows back to group them by partition, so it sorts their positions there. Where memory runs out it ends the files, and needs no spill. A sort across tasks would give
files that do not overlap, and better pruning, for a shuffle by ranges. It was not built.

## The name mapping
At first a change of columns left the mapping alone, so a file that PyIceberg imported afterwards had NULL in each new or renamed column. New names are now added. Iceberg's library also moves a name that is used again to its new column.
We do not, because a dropped column's values would then return in the earlier imports. The price is that a later import's column of that name still goes to the old one.
