# Ctrl-C with `--detach` left a write to take effect unnamed, and between two statements it was ignored
Kind: outcome. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** `holdfast sql --detach` ended in silence while its `DROP` was being accepted. By reading: on a terminal, Ctrl-C during the request for a query's
summary did nothing, and the script's next statement ran.

**Cause.** Nothing listened for the signal there.

**Fix.** Every wait for a coordinator listens for it.

**Test.** `tests/faults/test_unsettled_writes.py::test_ctrl_c_in_the_shell_cancels_a_write_that_is_being_accepted`
