# Rules that follow files
**Problem.** [Bindings](bindings-of-rules.md) tie rules to tables and columns, but five holes stayed in which the files knew more than the names. Each guard had to leave dbt's rebuilds, daily files and daily imports
readable, which `tests/test_files_and_rules.py` checks. Options that are not marked as chosen were reasoned about, and not built.

## Columns
A folder has the columns of all its files, so [a rename in the newer files](bugs/security/security-column-is-renamed-file-by-file.md) looked like an added column.

| option | |
|---|---|
| Suspect any two columns of one kind that share no file | A feed that once dropped `ssn` would have each later text column hidden. And in both directions, an old column that `only_columns` lists would be hidden for a new one that it does not. |
| Judge again at each read | Retention deletes the file that had both columns, and a harmless column would then vanish. |
| **Judge a column once, when it is new, against older ones that had not been dropped yet** | Chosen. A column counts as dropped only if every file had it until then, and a later file lacks both. |

The price is a false alarm for a file that drops a restricted column and adds another of its kind at once. That file is the same as one that renames it.

## Thinned names
Each column keeps only a few former names, since a rebuild of 1,000 columns gives each of them 1,000. [A later rule missed the others](bugs/security/security-thinned-name-is-forgotten.md).

| option | |
|---|---|
| A Bloom filter of them | It answers no pattern, and a pivot table fills it, after which `ssn` hides every column. |
| Hide a thinned column under any new pattern | A rule for all tables would close each pivot table. |
| **One list for the table, whose longest names are cut short when it is full** | Chosen. It is exact up to 64 KiB. After 100,000 generated names it still has each, and stands for none of `salary`, `sales_region` and `*_ssn`. |

## Folders
A server gives a table's folder only for its present name, so [a renamed table's files were open](bugs/security/security-rename-opens-a-second-name.md) under a folder's name.

| option | |
|---|---|
| Also load the tables that have a restricted former name | After another engine's rename, nobody knows the new name until it is read. |
| Load all of the server's tables | One broken table would stop every restricted reader. |
| **Note in the ledger the folder in which a restricted table was last seen** | Chosen. It asks no server, and also finds a Hive table within another. A coordinator reads the notes again only when one has changed, so a folder's pin costs one more read of the ledger. |

A note outlives a table that another engine has dropped. It does not count for an Iceberg table that is made in the same folder, which has only the files that it lists. For plain files there, `renamed_from` ends it.

## Imports
| option | |
|---|---|
| Send the restricted folders with each scan, and refuse a file below them | It can only refuse, where a mask would do. It misses `count(*)`, `$files` and cached plans, which read no file. And each scan would need all restricted tables loaded. |
| **When a table is pinned, find its files outside its own folder, and apply their tables' rules** | Chosen. Most tables have none, and ask no server. Each manifest is searched once. |

An import is also how a landing folder is published, so rules follow it as they follow a rename: not those for a whole catalog, and not past `renamed_from`. Only rules that limit reading follow, since a write
to the importer changes nothing of the source. The first version looked for imports only when a table was read, so a writer could rename the hidden column. [Large tables without a sign of imports](bugs/security-files-shared-outside-a-folder.md) are not searched.

Each query still compares one path for each imported folder, unless the folders are partitions such as `day=1`. With 60,000 such folders, on a loaded machine, a restricted user's query took 0.55 s in a bucket and 1.8 s on a disk,
and the first one 1.0 s and 2.5 s. An admin's took 0.03 s.

## Pruning
[Pruning tells of hidden rows](bugs/security-pruning-shows-in-metrics.md) by a query's pages and by its time.

| option | |
|---|---|
| Cut tasks before the reader's conditions prune | Built and measured, below. Each query of one day lists and schedules all days, and the time still tells. |
| Gather each result in one task | That evens out the pages. Large results would pass through one core, and the order and the time would still tell. |
| Seal every barrier | Each dashboard under a row filter would scan all of its tenant's rows. |
| **`sealed = true` on a rule** | Chosen. It closes all three where the operator needs that, by the barrier that fallible views have already. |

The first is in the commit "Cut a barrier's tasks before its reader's conditions prune, as a trial". Beneath a barrier, the coordinator listed files by the barrier's own conditions, and only tasks applied the reader's.
The open bug's two probes then had the same pages and tasks, but still scanned 0 and 57,737 bytes. On a folder of 1,000 daily files under a row filter, in a debug build on a loaded machine, timed alternately:

| ms, five runs each | today | tasks cut first |
|---|---|---|
| One day | 843, 313, 260, 342, 366 | 1,299, 761, 666, 725, 726 |
| A range within one file | 265, 176, 169, 277, 259 | 795, 1,425, 641, 486, 587 |

That is with every footer cached, and it grows with the table. The keys of joins would have to stop pruning too. Every restricted reader would pay that, and whoever probes would go by the time instead, so it was taken back.

A sealed barrier also needs an estimate that knows nothing of values, or [the order of a join](bugs/security/security-join-order-crosses-a-seal.md) tells them.
