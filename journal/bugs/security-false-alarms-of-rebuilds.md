# A rebuild that adds, restores or takes back a column just before a filtered one of its type locks filtered readers out
Kind: promise. State: open.

**Found by** an independent test of [the bindings of rules](../bindings-of-rules.md).

**Showed.** `PERMISSION_DENIED`, though no name had changed its meaning. So does dropping a column that `reused_names` had accepted. `8a86cb85` let them read.

**Cause.** A column that pushes another from its place may be that one under a new name. The guess outlives the column, and a column that only comes back is taken for its neighbour.

**Fix.** Not tried yet.

**Workaround.** Add the name that the coordinator's log gives to the rule's `reused_names`.

**Test.** `tests/known_issues/test_false_alarms.py`.
