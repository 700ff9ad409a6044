# In a regular expression, `\b` finds a boundary inside `m²` and `1½`, where Trino has none
Kind: wrong. State: open.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `regexp_like('40 m²', '\b\d+ m\b')` is true.

**Cause.** The boundary is passed on to Rust's engine, whose word characters are not Joni's.

**Fix.** Not tried yet. Look-arounds can say it exactly, for texts that have such a character.

**Workaround.** Spell the boundary out, as in `(?![\p{L}\p{N}_])`.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_word_boundary_is_where_trino_has_it`.
