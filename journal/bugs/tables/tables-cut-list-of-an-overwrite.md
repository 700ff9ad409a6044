# A cut manifest list without totals was read, carried on by an `INSERT`, and its lost files expired
Kind: wrong. State: fixed.

**Found by** a review of the manual, and an independent test of writes and upkeep.

**Showed.** A sum lacked rows, and after an `INSERT` and an expiry their files were gone.

**Cause.** Unless its snapshot was an append, a list was accepted for having one manifest of that snapshot.

**Fix.** It is refused if it ends in a full Avro block, and neither its entries nor its summary account for its parent's files. A cut without these signs remains [a limit of the format](../../truncated-manifest-lists.md).

**Test.** `tests/test_manifest_lists.py::test_a_list_that_ends_in_a_full_block_must_account_for_its_parents_files`
