# One gate for every deletion of a table's file

Four deleters each had rules of their own, and each lacked some that another had. Independent tests lost data through every gap:

| deleter | live queries | `gc.enabled` | other tables |
|---|---|---|---|
| `remove_orphan_files` | yes | yes | their folders, unless denied or failing |
| `expire_snapshots` | only of its own candidates | yes | no |
| `DROP` in a warehouse | a timer | no | no |
| `DROP` through REST | no | no | only on SeaweedFS |

Now a deleter only proposes candidates to `catalog/write/gate/`. The type `Garbage` alone can delete, a request to purge takes the type `Purge`, and Clippy forbids the crate any other call that deletes.
The rules are in [the manual](../docs/upkeep.md#which-files-are-deleted). One constructor skips the survey, and is the place to review: `unpublished`, for probes and for the files of attempts and commits that lost.

## Who else has a file
Nothing in a table says who has imported its files or registered its metadata. Only the chosen option was built.

| option | verdict |
|---|---|
| Trust `gc.enabled`, as other engines do | Free, but plain use loses data until somebody knows to set it. |
| Load every table, and compare UUIDs and folders | Finds twins and nested tables, but no importer. |
| **Also follow every table's manifests** | Chosen. Lists and manifests never change, so a coordinator remembers up to 250,000 that lead only to their own table's folders. After that a check costs two listings of each catalog and one load of each table. |

An expiry checks twice, so that it can still fail without a change. In a busy catalog that came to nine loads of each table, one catalog after another, and to 40 s in the harsh check. The first check is now one load,
the second at most three, and all catalogs are asked at once. A load that began after a check's own listing is as good as that check's own, so checks that run side by side share them, each in a random order. A `DROP` through REST gives the check ten seconds, and leaves a slower one to the collector. No catalog of thousands of tables was timed.

## A table that cannot be checked
Passing over a denied table deleted its files. No rule can tell garbage from the files of a table that we may not see, since that table's `write.data.path` may be any folder. So one unreadable table
stops all deletion but that of unpublished files, the error names it, and the operator can vouch for it with `--assume-unshared`. That is a real price in a catalog with mixed rights. It is paid in space and in an error, where the old rule was paid in rows.
The one exception is a table that [was last changed before the files were made](bugs/writes/writes-unreadable-table-stops-deletion.md).

A manifest that is *missing* is such an obstacle [only if it may come back](bugs/writes/writes-importer-on-an-unmounted-disk.md).

That rule stopped too much: a stale entry in a catalog, a damaged table in a warehouse. Exempting each kind lost files instead, as it did for folders of tables. So each exemption now rests on evidence in the storage,
which `gate/claim.rs` lists. The most useful is that a table's manifests lie in one folder, and that a commit lists the files which it removes. All those manifests together name a superset of what a lost part named.

## One file, several spellings
Files were known by their last name alone, so that `s3a://` could not make a live file look like garbage. A deleted `part-0.parquet` then stayed while any partition had one. They are now compared by a normalized path.
A path of the table itself that seems to lie outside its folders may be a second mount, and still spares any file with its last two names.

## Erased values in manifests
| option | verdict |
|---|---|
| Write no `DELETED` entries | Other engines find conflicts and changes by them. |
| Let an expiry replace the current snapshot with a clean copy | It promises to keep the current snapshot, on which other engines' streams and writes rest. |
| **Drop the bounds at once, and let `optimize` drop earlier entries** | Chosen. An entry must have its partition, so a compaction that empties or leaves a partition needs a second run. |

## What is not covered
- [A query of a coordinator that is frozen as it accepts it](submissions-and-deletions.md) can still fail with `SNAPSHOT_GONE`.
- [A hidden table](bugs/writes-hidden-table-comes-back.md) for which no running `DROP` of this cluster accounts is passed over if it cannot be read, and by the `DROP` of its twin.
- A file that is kept for an importer after its own table was dropped is never deleted, since it lies outside the importer's folders.
- No protocol keeps [an import](bugs/writes-import-races-a-deletion.md) apart from a deletion that has already been decided. So [files wait](delayed-deletion.md).

## A test that failed now and then
The tests of REST commits now empty their catalog, so that each `DROP` has few tables to load. Their shared collector then searches the whole catalog for the tables that have gone.
The test of two tables that swap names failed once with `COMMIT_UNKNOWN`, in the very moment of such a search, which probably sprang its counted traps. It and three others that act on a table's load
now have a cluster of their own. Their faults and assertions are the same.
