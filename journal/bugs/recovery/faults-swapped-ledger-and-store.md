# A ledger and a store in folders passed for a pair when they were swapped
Kind: promise. State: fixed.

**Found by** giving `holdfast adopt` its two URLs in the wrong order.

**Showed.** The command reported a new id, and left the real ledger unadopted. A coordinator started too, and knew none of the cluster's queries.

**Cause.** Both folders have the same marker under the same name, `cluster/pairing`.

**Fix.** A store that has a ledger's `cluster/id` is refused.

**Test.** `tests/faults/test_adopt.py::test_swapped_folders_are_neither_adopted_nor_served`
