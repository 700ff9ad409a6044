# A renamed hidden column shows once its table gets an earlier name back
Kind: hole. State: fixed.

**Found by** an independent test of [the bindings of rules](../../bindings-of-rules.md).

**Showed.** A swap of two tables was undone, and the column was readable under the table's first name.

**Cause.** A name's own lineage was preferred to those of the table's other names, though it was older.

**Fix.** Lineages have revisions, and only an older one is passed over.

**Test.** `tests/test_renames_and_rules.py::test_a_table_that_gets_an_earlier_name_back_keeps_what_was_learnt_since`
