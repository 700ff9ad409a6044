# Deleted rows returned if a commit that merged manifests lost a round to an upgrade from version 1
Kind: loss. State: fixed.

**Found by** an independent test of writes and upkeep.

**Showed.** The rows of a complete `DELETE` were back, or Trino could not read the table.

**Cause.** The next round listed the manifest that had been merged for version 1. Its entries had no sequence number, and inherited the commit's.

**Fix.** A merged or rewritten manifest is used again only for the format version that it was written for.

**Test.** `tests/test_erasure.py::test_a_merge_of_manifests_that_loses_a_round_to_an_upgrade_brings_no_rows_back`
