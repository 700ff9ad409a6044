# While a coordinator of 0.2 was left, the new fleet's statements got no row in the history
Kind: loss. State: fixed.

**Found by** an independent test of upgrades.

**Showed.** Ten statements had no row, for good once they had expired, and their audit lines lacked `tags`.

**Cause.** Until the archive begins, ended queries wait for their audit line in a queue. Version 0.2 emptied that too, and writes no history.

**Fix.** They wait in a queue that 0.2 does not see, which the archive's duty empties.

**Test.** `tests/faults/test_earlier_coordinators.py::test_a_statement_gets_its_row_though_an_earlier_release_has_the_duty_to_audit`
