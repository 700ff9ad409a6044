# `holdfast attach` took a missing page in the middle of a result for its end
Kind: wrong. State: fixed.

**Found by** an independent test of [reads across a restore](../cluster/cluster-trino-cursor-across-a-restore.md).

**Showed.** A read began on a coordinator of 0.3.0 and went on after a restore, whose result had fewer pages. The shell printed 6,144 of 400,000 rows, and exited with 0.

**Cause.** `PAGE_OUT_OF_RANGE` was always taken to mean that every page had been acknowledged.

**Fix.** It is forgiven only if the read began after the last page. A read that began on 0.3.0 can still mix pages, since that does not name its cluster: stop such readers before a restore.

**Test.** `tests/faults/test_reads_across_restores.py::test_the_shell_takes_no_missing_page_for_the_end_of_a_result`
