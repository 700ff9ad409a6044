# `--detach` ran a script's statements side by side, and `--format json` gave a column another's value
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** An `INSERT` overtook the replacement before it, and its row was gone. In `SELECT 1 a, 2 a, 3 a_2` the key `a_2` had 2.

**Cause.** The shell waited only for each acceptance. A repeated name could take that of a later column.

**Fix.** `--detach` takes one query, and the columns' own names are spared.

**Test.** `tests/test_shell.py::test_no_script_is_detached_and_no_column_gets_anothers_key`
