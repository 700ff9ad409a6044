# JSON functions turn the escape of half an emoji into `?`, so different values become equal
Kind: wrong. State: open.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `json_parse` makes one value of `"\ud83d"`, `"\ud83c"` and `"?"`. Trino keeps three.

**Cause.** `Quoted::decode` replaces a lone surrogate, which is right for a `varchar`. It is also used where JSON is written again.

**Fix.** Not tried yet. The writer could copy code units.

**Test.** `tests/known_issues/test_refused_queries.py::test_json_keeps_the_escape_of_a_lone_surrogate`.
