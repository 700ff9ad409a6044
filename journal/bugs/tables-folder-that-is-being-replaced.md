# A plain folder gives a part of its rows while a writer that stages nothing replaces its files
Kind: wrong. State: open.

**Found by** an outside check of `e79e07d1`.

**Showed.** A writer deletes a folder's two files and writes two others. A query in between sums one of them.

**Cause.** A folder has no commits. Its only snapshot is its listing.

**Fix.** In part. Spark stages its files below `_temporary/` or `.spark-staging-ID/`, and names them after its job (`formats/folder/staging.rs`). A query gets `SNAPSHOT_GONE` if a job has published only some of its finished files,
or has emptied the table's folder, or a folder that the coordinator's last snapshot had files in. To refuse every folder with `_temporary/` would have failed queries during each append, and for good after one job had crashed.

**What is left** takes a writer that deletes and writes in place, such as pandas or `aws s3 sync`; or an overwrite of one partition, if the coordinator has not read the table before or it has over 100,000 files.
The folder then has the very objects of a sound one whose old files have expired, and whose first new file has come. No engine can tell the two apart. Nor is a listing atomic, so it can miss a job whose whole commit falls within it.

**Precaution.** Do not move or overwrite files that queries read. Publish new data as a finished folder, or in Iceberg through its catalog.

**Workaround.** Write a new folder and rename it on a disk, or use Iceberg.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_folder_whose_writer_stages_nothing_gives_no_part_of_its_rows`. For what is fixed: `tests/test_misleading_folders.py::test_an_overwrite_gives_no_part_of_its_files`, and the one before it.
