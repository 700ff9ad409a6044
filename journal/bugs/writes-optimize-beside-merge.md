# `optimize` fails with `COMMIT_CONFLICT` if a `MERGE`, `UPDATE` or `DELETE` changes one of its files meanwhile
Kind: promise. State: open.

**Found by** a review of compaction.

**Showed.** A `MERGE` of one row that commits while `optimize` runs makes that fail, so it never completes beside a steady stream of them. No row is lost. Upserts by equality deletes, as Flink's, are no conflict.

**Cause.** Those statements delete by position, which names a file that the compaction removes.

**Fix.** Not made: the manual promises this conflict, and Trino and Spark have it too. The commit would have to move the new deletes to the new files. That needs each row's old and new position from the tasks, and a commit that reads and writes delete files, or a further stage after the write is prepared.
Committing only the partitions without a conflict would call a compaction complete that has left deleted rows in the storage, and would not help a table without partitions.

**Workaround.** Turn on `auto_upkeep`, whose compactions take turns with those statements. Or run `optimize` between two of those statements, or leave the busy partitions out with `WHERE`.

**Test.** `tests/known_issues/test_writes.py::test_a_compaction_commits_beside_a_merge_into_its_files`
