# A partition with only JSON files was left out of a total, and sound files of other formats were called corrupt
Kind: wrong. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** With `day=2/a.json`, a sum was 4.0 in place of 14.5. `a.csv.gz`, `a.json.gz` and Hive's ORC file `000000_0` gave `CORRUPT_FILE`.

**Cause.** A `.json` file was always taken for a note. Only a name's last extension was looked at, and any other file was taken for Parquet.

**Fix.** A `.json`, `.txt`, `.xml` or `.log` file is refused if its partition has no Parquet file, or if it is compressed. A file that neither ends nor is named as Parquet is refused as the format that it begins with.

**Test.** `tests/test_misleading_folders.py::test_another_format_is_refused_by_name`
