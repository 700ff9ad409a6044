# `DROP TABLE IF EXISTS orders` was `complete`, and left another engine's `Orders`
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `CREATE TABLE IF NOT EXISTS orders` hid that table, and `INSERT` did not find it.

**Cause.** A query falls back on the one name that differs only in capitals. A write did not.

**Fix.** A write resolves its table in the same way, and also its schema and the destination of a `RENAME`.

**Cost.** A name that is not there costs a listing of its schema.

**Test.** `tests/faults/test_rest_commits.py::test_a_name_means_to_a_write_what_it_means_to_a_query`
