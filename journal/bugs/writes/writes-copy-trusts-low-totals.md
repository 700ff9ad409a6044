# A restored copy deleted a live file of a complete `INSERT`, because another engine's totals were too low
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** DuckDB had appended, and the write's snapshot had been expired. A copy from a backup in which the write still ran then deleted its file, and the table could not be read.

**Cause.** The collector skipped the manifests of a snapshot whose `total-data-files` equalled its `added-data-files`.

**Fix.** No summary is consulted. Unless the table still has the write's own snapshot, or an unbroken history without it, [the gate](../../deletion-gate.md) decides.

**Test.** `tests/faults/test_deletion_faults.py::test_a_copy_keeps_the_files_of_a_write_whatever_the_totals_of_later_snapshots_say`
