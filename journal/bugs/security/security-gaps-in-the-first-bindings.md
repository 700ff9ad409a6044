# The first bindings of rules lost some former names, and closed some sound tables
Kind: hole. State: fixed.

**Found by** an independent test of [bindings](../../bindings-of-rules.md), before any release had them.

**Showed.** A denial did not follow a table to a name that had been used before. A renamed hidden column was shown after a change of type, or after one build without it.
Retyping the column before a masked one locked its readers out. A table without its manifest list could not be dropped.

**Cause.** Any predecessor made a rename count as a rebuild. Columns were matched by id alone, and one without a match took its neighbour's place. A missing file counted as a passing fault.

**Fix.** Only dbt's suffix or a rule for the table ends a temporary name's denial. A namesake inherits former names and keeps its place. A broken table goes by its last binding.

**Test.** In `tests/test_renames_and_rules.py`: `test_a_rebuild_changes_nothing_for_any_reader`, `test_a_change_to_the_column_before_a_masked_one_raises_no_doubt`,
`test_a_renamed_column_stays_hidden_with_another_type_or_after_an_absence` and `test_a_broken_table_can_be_dropped`
