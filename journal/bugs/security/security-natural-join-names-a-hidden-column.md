# A `NATURAL JOIN` named a hidden column in its error
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A table that was joined to itself gave "you may not read the column", with a name that the user had never written.

**Cause.** The common names were looked up as if the statement had them.

**Fix.** The refusal names no column. To leave the column out would change the join's rows in silence.

**Test.** `tests/test_access.py::test_a_natural_join_does_not_name_the_hidden_column_that_it_would_compare`
