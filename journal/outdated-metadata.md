# Deleting outdated metadata files

Each commit writes a metadata file that repeats all snapshots. Until 0.3 it also deleted the file that left the table's log of 100, and asked nobody.
A backup of a busy warehouse [lost every version of a table](bugs/writes/writes-metadata-files-go-by-count.md) that way. Only the chosen option was built, and the sizes are computed.

| option | verdict |
|---|---|
| Never delete, as is Iceberg's default | A commit a minute, with a week of snapshots at 500 bytes each, adds 7 GB a day. |
| Ask the gate in each commit | Loads every table for each commit, and does nothing for a backup. |
| **Let the collector delete them after `--least-orphan-age-seconds`, through the gate** | Chosen. |

The collector looks at a table ten minutes after a write. Each look lists all its versions, so the next waits until they may have doubled, or for a tenth of the time for which they are kept. It follows the oldest entry of each version's log, and so reads one file in a hundred. Going by version numbers in a listing would be simpler, but would
delete the files of a twin in a catalog that we lack. Other tables are asked only if some files are due, and none of their manifests is read.

A day of a commit every ten seconds would take 260 GB. So beyond 4 GiB only the versions that the walk passes through are kept for the day. A backup that is slower than that
can still be restored with `holdfast init --accept-loss`, less up to 100 commits.

While another table cannot be loaded, the files stay, and the coordinator's log says so.

Through REST, Iceberg's property makes the server delete at once. So new tables get `holdfast.collects-metadata` instead. The tables of other engines are left alone.
