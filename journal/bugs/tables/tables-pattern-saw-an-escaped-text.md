# `ILIKE 's%'` found Latin-1 text that begins with `Æ`, and `LIKE '%!%' ESCAPE '!'` missed text that is not UTF-8
Kind: wrong. State: fixed.

**Found by** an independent test, which compared conditions on random bytes with Python's answers. No release had it.

**Showed.** `\xC6r\xF8` matched `ILIKE 's%'`. `K\xF8ge 5%` did not match a pattern that ends in an escaped `%`, `_` or `\`. Errors quoted such text in its [escaped form](../../invalid-text.md#one-escaped-form).

**Cause.** DataFusion matches a prefix against that form. The form of `\xC6` begins with `ſ`, which is an `s` if case is ignored. And a pattern was taken for a prefix after its escaped characters had been removed.

**Fix.** `ILIKE` always runs in our kernel, and an escaped character counts as a letter. Errors quote what a result would show.

**Test.** `tests/test_invalid_text.py::test_a_pattern_never_sees_the_escaped_form`, and the next there
