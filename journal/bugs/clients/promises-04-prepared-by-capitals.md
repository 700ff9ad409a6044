# `EXECUTE q` ran the statement that was prepared as `Q`
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** After `PREPARE Q` and `PREPARE q`, `EXECUTE q` ran the first, also after `DEALLOCATE PREPARE q`.

**Cause.** Trino's clients keep both names, and we took the first that matched in any capitals.

**Fix.** On Trino's protocol the name must match exactly, as in Trino. The shell keeps one statement for all spellings, and was right.

**Test.** `tests/clients/test_python.py::test_capitals_tell_prepared_statements_apart`
