# `md5` gives one digest for texts that differ only in bytes that are not UTF-8
Kind: wrong. State: fixed.

**Found by** an independent test of [the refusal of such texts](tables-texts-that-differ-in-invalid-bytes.md).

**Showed.** `url_encode` and `codepoint` merged them too.

**Cause.** Only a function with a `varbinary` result counted as a conversion to bytes.

**Fix.** These three and `encode` count too.
[One escaped form](../../invalid-text.md#one-escaped-form) has since replaced that.

**Test.** `tests/test_invalid_text.py`
