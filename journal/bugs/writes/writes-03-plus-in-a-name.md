# `DROP TABLE "a+b"` dropped and purged `"a b"`
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Reads and `INSERT`s went there too, through Apache's REST server.

**Cause.** A `+` is legal in a path, but Iceberg's servers decode a segment as a form.

**Fix.** All but letters, digits and `-._~` is escaped, which also covers `;`, `&` and `=`.

**Test.** `tests/faults/test_rest_commits.py::test_a_plus_in_a_name_is_no_space`
