# A commit deleted its own manifest list if the catalog spelt its path otherwise
Kind: loss. State: fixed.

**Found by** a review of the design, and reproduced with a gateway. No server is known to do it.

**Showed.** With `file:///` stored as `file:/`, a complete `INSERT` left its table without a manifest list.

**Cause.** The lists of rounds that lost were told from the winner's by their text.

**Fix.** They are compared by their normalized paths.

**Test.** `tests/faults/test_deletion_faults.py::test_a_commit_keeps_its_manifest_list_though_the_catalog_respells_it`
