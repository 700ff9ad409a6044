# One text that was not UTF-8 failed a whole `GROUP BY` or join on its column
Kind: promise. State: fixed.

**Found by** a review of [the fix that refused it](tables-texts-that-differ-in-invalid-bytes.md).

**Showed.** `SELECT town, count(*) ... GROUP BY 1` gave `NOT_SUPPORTED` for one Latin-1 `München`. `8a86cb85` answered, and Trino does.

**Cause.** Arrow's text cannot hold the bytes, and with U+FFFD in their place several texts are one.

**Fix.** Such a value [gets a tag](../../invalid-text.md#keys-and-copies) that spells its bytes, and the result leaves that out. A column of which a function makes another text [was still refused](tables-sound-part-of-a-text-is-refused.md).
[One escaped form](../../invalid-text.md#one-escaped-form) has since replaced that.

**Test.** `tests/test_invalid_text.py::test_whole_texts_are_kept_apart_by_their_bytes`
