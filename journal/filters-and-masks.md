# Row filters and column masks
**Problem.** Only a view could filter rows or mask a column, so every dashboard had to name the view. A team that comes from Trino has them in a file, on the table's own name.
Every way to learn of a table other than by scanning it is a way round a filter, and there are many: plans, statistics, metadata tables, answers from metadata, old snapshots, three kinds of reuse.

## Where they are applied
| option | |
|---|---|
| Pin a made-up view in the table's place | Least code, but `SHOW CREATE TABLE`, `DESCRIBE`'s comments and `LIKE` would see a view, and the rule would be pasted into a text. Not built. |
| A filter and a projection over the scan | The reader's `CAST(name AS bigint)` can run first, and its error quotes a hidden row. Views had [that hole](bugs/security/security-01-view-leaks-rows.md). Not built. |
| **The same behind the barrier of views** | Chosen. `has_barrier` already turns off plans, figures, the details of errors and all reuse, and only comparisons on copied columns cross. |

The price is that these users have no `EXPLAIN`, no details in errors and no reuse, even if the table has masks alone.

`contains(current_groups(), region)` is the commonest filter, and it sealed the barrier, so that dates pruned nothing: `contains` was declared to fail rarely. It now declares
that it never fails on plain values, which the test of such claims checks.

## What would have shown the data
- **Parsing the SQL when the file is read.** A wrong file is ignored, so a slip in a new filter would have left the old, open rule in force. It is parsed for each query, and a slip refuses.
- **`current_user` as the reader beneath a view.** Bob's view of a table filtered by `owner = current_user` would have shown Carol rows that neither may read. It is the user whose rule it is.
- **Subqueries with the reader's rights.** A filter on the list in `NOT IN (...)` would widen the result, and the reader would need to see the list. They read everything.
- **Short names in subqueries.** Under a second name of the table, they would mean a table of another schema, perhaps the reader's own. They are refused.
- **Bare names of outer columns in subqueries.** Once `acl.region` was renamed, SQL's scoping made `region IN (SELECT region FROM acl ...)` compare each row with itself, and a tester got 100 rows for 50.
  Such a name now needs its table. Earlier schemas would not have told of a typo, or of a list that is a view or was made anew.
- **Masks by name alone.** After `RENAME COLUMN ssn TO old` and `ADD COLUMN ssn`, the mask binds and `old` is bare. Iceberg's earlier schemas tell of that.

## Writes
Trino refuses most changes under a filter or mask, and checks an `INSERT` against the filter. We refuse all. A change needs each row's file and position, and the stored
values of the columns that it keeps, from beneath the barrier, and its conflicts would tell of hidden rows.
