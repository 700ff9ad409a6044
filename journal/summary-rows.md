# `count`, `min` and `max` from manifests

## The problem
`SELECT max(happened) FROM events` opened every file, though the manifests hold the answer. But they hold it only for some files: not for those with deletes,
without bounds, or that a filter cuts in two.

## The options
- **Fold the aggregate into a constant while planning**, as for plain folders. It needs every manifest before acceptance, and one delete file spoils it. It is kept for a
  bare `count(*)`, from the manifest list, if that has no deletes and agrees with the snapshot's `total-records`.
- **A union of a scan of metadata and a scan of the other files.** Both would have to agree on which file is whose, and would each read the manifests.
- **Summary rows**, chosen. Where a manifest becomes splits, files that the query treats alike become two rows: their least values with their count, and their greatest. `count` becomes a sum.
  All operators above stay as they are, and it works on a coordinator and on workers alike.

A file is treated alike if each part of the filters and keys that only rises or falls with one column is equal at both its bounds. So `CAST(happened AS date)` works on partitions by day.
Outside UTC clocks go back, so there such a function does not count.

Bounds count as values only for integers, decimals, dates, timestamps and booleans, and not in a table with a name mapping, whose importers may have rounded them. An identity partition counts whatever its type.
Iceberg allows a writer to record wider bounds than the values, and a manifest does not name its writer. Such a writer would make `min` and `max` wrong.
We found none: answers from manifests equalled those of full scans for tables of Spark 4.0, Trino 476, PyIceberg, DuckDB 1.4.4 and 1.5.5, and Holdfast. The `add_files` of Spark and of PyIceberg
gave right answers too, with timestamps in milliseconds.

## Figures
On 16 million files, as metadata on a disk, with four cores of a busy machine and one run: `count(*)` took 0.03 s, and `max(happened)` 10.3 s, against 10.0 s for reading the manifests alone. Both were refused before.
