# A catalog without a server

## The problem
`holdfast up` should write with nothing else installed, and the same catalog must be safe for many coordinators, one of
which may have been frozen for an hour with a commit in its hand. All that a folder or a bucket offers is to create a name
if it does not exist.

## Options
Only the last was built. The others were judged on paper.

| option | verdict |
|---|---|
| Pointers in the ledger | The ledger holds queries for hours, and an operator may replace it. Tables must outlive it. |
| `v7.metadata.json` in each table's folder, as Hadoop's catalog has it | Safe for appends. But a rename changes two names, and after a drop `v1` is free again for a frozen creator. |
| One numbered file with the whole catalog, and old ones deleted | Each commit costs the size of the catalog. And a deleted number is free again: a frozen writer creates it, and believes that it has committed. |
| **One numbered log of edits, never deleted, with a checkpoint every 64** | Chosen. |

A commit is the creation of the next number, so it is atomic across names. Each record also has a *receipt*: the statement's
token and its outcome. Refusals get one too. Otherwise one try could be refused and reported, the obstacle could go, and a
slower try could succeed. An intent notes the log's length when it is made, so a try that is in doubt reads only the records
since then. That is why a warehouse is exact even where the table has since been dropped, and REST is not.

## The price
- All commits to one warehouse take turns, each for one conditional write. We have not measured its rate on S3.
- The log grows by one small object for each statement, for ever.
- Other engines can read a table by its metadata file, but cannot find it by name, or change it.
