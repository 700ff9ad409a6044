# A rebuild that adds a column just before a filtered one of its type locks filtered readers out, even if the next takes it back
Kind: promise. State: open.

**Found by** an independent test of [the bindings of rules](../bindings-of-rules.md).

**Showed.** `PERMISSION_DENIED`, though no name had changed its meaning. So does dropping a column that `reused_names` had accepted. `8a86cb85` let them read.
Two columns of one type that change places in a table that is made anew, or in a folder whose oldest file goes, are taken for each other.
A table that is loaded under the staging name of an unrelated one is taken for a rebuild of that, since `RENAME t TO old` and a new `t` look the same.
A view with a star in a union is refused if a table beneath has ever lost a column but its last, even before the view was made.
A column also leaves `*` if its new name is put in `only_columns` before a rename, and its old one is taken out afterwards: that looks like a hidden column renamed into the list.

**Cause.** A column that pushes another from its place may be that one under a new name. The guess outlives the column, and a column that only comes back is taken for its neighbour.

**Fix.** In part: an accepted column can be dropped, and one that a build left out can come back to its place (`tests/test_rebuilds_and_filters.py`).
Columns alone cannot decide the rest. `(id, held)`, `(id, was_held, held)`, `(id, held)` is also how a column gets a new meaning in two steps, and to forget the alarm would then show hidden rows.
To forget the moves from before a table was first seen was tried twice, for all and for mere drops. Each showed a masked column in a union, and was undone.

**Workaround.** Add the name that the coordinator's log gives to the rule's `reused_names`.

**Test.** `tests/known_issues/test_false_alarms.py`.
