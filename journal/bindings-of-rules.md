# Tying access rules to tables and columns
**Problem.** Rules go by names, and names change. Three guards each knew of one case: Holdfast's own rename of a masked table, a renamed masked column, and a reused name in an Iceberg table.
An independent test got round them in seven ways of plain use ([tables](bugs/security/security-renamed-table-sheds-its-rule.md), [columns](bugs/security/security-renamed-column-is-not-hidden.md),
[views and folders](bugs/security/security-names-shift-without-a-schema.md), [positions](bugs/security/security-mask-by-position.md)). The other options below were reasoned about, and not built.

## What is remembered
| option | |
|---|---|
| Refuse more renames | Another engine asks nobody, and a user's groups are known only from a token. |
| UUIDs and field ids in the access file | Each rebuild by dbt changes them. |
| A property of the table | Folders and Hive tables take none from us, and any writer can remove it. |
| What each rule was first applied to | Rules have no ids. An edit would make a new one, and accept every rename until then unseen. |
| **Each table's former names, and each column's** | Chosen. It holds facts and no rules, so the file alone still says who may do what. A former name only takes away, like a second name. |

They are in the ledger, which every statement needs anyway. The store would add its latency to each plan, and a cache would miss what a peer has noted.
With a rule that restricts any table, pinning a table takes one read of the ledger, and a write if anything has changed. A write also pins its target once more. The time was not measured.

The first version let every rename through, since the mask follows. But a second cluster on the same catalog, a restored ledger and a coordinator that is not yet upgraded have only the file.
So a rename to a name for which that has no filter, mask or denial is still refused. Nothing in this cluster rests on that.

## Rebuilds
A table that is made anew has no ids in common with its predecessor, so nothing proves which column is which.

| option | |
|---|---|
| Go by names | `(id, was_held, held)` passes for `(id, held)`. That was the bug. |
| Refuse after any change of columns | Every `ADD COLUMN` of a Hive table would stop its masked users. Operators would list every name in `reused_names`, and lose the check. |
| **Suspect a new column that takes an old one's place, and has its kind of type** | Chosen. A rename keeps both. One that is appended, while all others stay, is like `ADD COLUMN` and `UPDATE`, which ids cannot tell either. |

`CREATE OR REPLACE TABLE` gives ids by name, so places count in Iceberg too. The price is a false alarm for `ADD COLUMN ... FIRST` or `AFTER` just before a restricted column.
Schemas from before a table was first seen count only by their ids, so that an upgrade raises no such alarms.

dbt renames `orders__dbt_tmp` to `orders`, and operators deny the temporary names. If that denial followed, each run would close each model.
The first version let it go for any table that replaced another of a like name. An independent test showed that a monthly job then opened an archive from its second run on, and that a user could prepare the name.
Now it goes only for dbt's suffix, and where a rule names the table. Any other way of publishing by a rename needs `renamed_from`: it cannot be told from a slip.

The same test found that a column which was only retyped or renamed counted as taking its neighbour's place, and that former names were lost when a column was retyped, or left out of one build.
A column is now pushed only if more columns stand before it than did, and a namesake inherits the former names.

## What two more tests found
Most of their bugs had one of three causes.

| cause | now |
|---|---|
| The past was looked up by name, apart from the pin or the plan | It goes by [the id of the table that was met](bugs/security/security-check-and-act-meet-different-tables.md). |
| Any other name of the same id was taken for a former one | [Second names](bugs/security/security-second-name-is-taken-for-a-rename.md) are told from those that were left. |
| Nothing bounded a binding, or their number | [Names that the rules treat alike](bugs/security/security-binding-outgrows-the-ledger.md) are thinned, and [dropped tables](bugs/growth-bindings-of-vanished-tables.md) forgotten sooner. |

Each change that took away a false alarm opened a hole in its first version, which the second test found: a renamed column passed for a replaced one, a planned drop for one that was made,
and a rule that never decided for one that was moved. An exception now needs a fact that only the harmless case has.

## What it does not do
It follows no values, and knows nothing of a table that is made and renamed by another engine between two looks. The bindings of tables that other engines drop stay in the ledger:
to prove that a table has not just been renamed would take loading every table of its catalog.
