# One check of a table's transition

**The problem.** `ALTER`, `SET PROPERTIES`, `CREATE OR REPLACE` and rollback each had their own guards, and each lacked some that another had. A replacement left the
name mapping stale, a property could swap it, a rollback crossed changes of type, and two kinds of drop locked Trino and Spark out.

**The mechanism.** `catalog/write/transition/` applies a statement's updates to the metadata, and judges the result against the files that stay. It runs at planning,
so that a refusal costs no query, and in each round of the commit.

## Metadata first, then files
Each rule has a cheap test on schemas, which nearly every statement passes. Only then are manifests and footers read: one footer for each commit's files, and that of each file which may be imported.

The first plan was to refuse by metadata alone. But SeaweedFS gives every table a name mapping, so no replacement there could have changed a column's type, and
no compaction would have lifted the refusal of a drop. A name now moves to its new field whenever no snapshot has a file without ids.

## Rollback
To restore the snapshot's schema would give the old values, but Trino's rollback keeps the columns, and so does our manual. So it is refused.
A column that was dropped and added again is meant to be NULL in old rows, and looks the same in the two schemas. The snapshots tell them apart: a replacement has no parent, so types are compared only if the
target is no ancestor of `main`.

## SeaweedFS's mapping
When a commit changes the schema, that server replaces a mapping that was its own. Sending ours with the commit did not help, nor did another order or a repeated name.
Reading lost names from the table's old schemas would have changed how other engines' tables read. So Holdfast keeps a copy in a property of its own.
