# A ledger and a store in one folder were accepted, and overwrote each other
Kind: loss. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** Both keep `cluster/sequence`, in different forms. The cluster ran at first, and then took its ledger for rewound, for good.

**Cause.** Only the store and the tables were compared.

**Fix.** A coordinator refuses to start.

**Test.** `tests/faults/test_mistakes.py::test_one_folder_for_the_ledger_and_the_store_is_refused`
