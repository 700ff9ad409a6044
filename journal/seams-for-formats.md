# Seams for formats

**The problem.** CSV, JSON, ORC, Avro, Delta and PostgreSQL are to be read next. A review of `e79e07d1` counted about 12 files that a new
table format would touch, and 16 for a new file format. `Snapshot` had a method `as_iceberg`, a Parquet footer was the only description of
a file, and a split was always a file. `catalog` had 22,900 lines, in which 45 files imported each other in a circle. `sql` imported it,
so every build ran through `functions`, `catalog`, `sql`, `planner` and `coordinator` in turn.

## Four crates
| crate | lines | has |
|---|---|---|
| `connector` | 2,000 | Names and traits. `sql` imports only this. |
| `formats` | 5,300 | Folders, Hive and Iceberg as snapshots |
| `metastore` | 1,700 | The trait, and the kinds that are only read |
| `catalog` | 17,200 | Catalogs, commits, and the two metastores that take them |

Four things held the circle together:
- **Readers asked for Iceberg.** Each question is now a method of `Snapshot` with a default, such as `table_uuid`, `metadata_table` and
  `schema_history`. Commits downcast, since they write only one format.
- **The binder completed an `Intent`**, which has Iceberg's schemas and most of the commit in it. It now gets a `WritePlan`, a trait with
  the eleven things that it does to one. Moving `Intent` down would have taken Iceberg's metadata along.
- **`sql` implemented `Tables` for `Catalogs`.** It now does so for any `CatalogList`.
- **A `Metastore` gave its `Writable`**, which takes the deletion gate, which asks every `Metastore`. A `Catalog` now holds both sides.

REST and the warehouse stay with the commits. Most of their code is their commit, and it shares `Intent` and the gate with `write/`.

**The build.** In one incremental dev build on a loaded machine, `sql` and `formats` both began at 35 s. `sql` was done at 137 s, and
`catalog`, which began at 66 s, at 170 s. Before, `sql` would have waited for the front end of all four crates. The longest chain now runs through `catalog`'s commits.
No clean release build was timed.

## Two traits for a file format, not one
The aim was one trait that describes a file and opens its splits, so that a format is one module.

| option | why not |
|---|---|
| One trait in `scan` | Coordinators would import the worker's side, and `formats` would wait for it in every build. |
| One trait in `tables`, whose `open` gives an extent's batches | Parquet cannot be behind it. Its reader prefetches across files, filters before it decodes, and uses the worker's caches. The trait's generic reader would have had no user. |
| **`FileDescription` in `tables`, `SplitReader` in `scan`** | Chosen. DataFusion divides it alike, into `FileFormat` and `FileOpener`. |

So a file format is a module on each side, and an arm in two matches. Folders and Hive tables prune, split and estimate through the first
trait. It costs a virtual call for each file and column while a snapshot is built, and the second one for each run of splits. Neither is called for a row or a batch.

A description claims no exact count or bound unless it says so, because a text format can only guess its rows.

[Text](text-tables.md) has since used both traits. Still Parquet's alone: a folder packs only footers (`formats/folder/mod.rs`). Head starts, reading ahead and Iceberg's deletes are part of its reader. A second format must apply deletes itself.

## Splits that are no files
A handle is a `Format`, with its source and its text in the place of a file's URL. Making `Split` an enum would have changed the 17 files
that cut, place and name splits by their extents, all of which can treat a handle as a file of one extent. Summary rows already work that way.

Its `Version` is the source's snapshot, or none. Without one the scan's node is volatile, and the query has no key for reuse. The planner's
existing rules do the rest. The first source will have to register its reader on the worker; only a test has one today.
