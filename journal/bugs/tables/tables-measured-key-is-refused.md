# A text that is not UTF-8 was refused if it was both a key and measured, as by `length`
Kind: promise. State: fixed.

**Found by** an independent test of [the refusal of such texts](tables-texts-that-differ-in-invalid-bytes.md).

**Showed.** `SELECT town, length(town) ... GROUP BY 1` gave `NOT_SUPPORTED`. So did `(SELECT count(*) FROM u WHERE k < length(t.town))`, where the query names no key at all.

**Cause.** A key needs [a tag](../../invalid-text.md#keys-and-copies), which no function may see. A correlated subquery makes a key of each outer column that it reads.

**Fix.** A function that takes the column itself, compares it with no other text and gives no text gets it without its tag.
[One escaped form](../../invalid-text.md#one-escaped-form) has since replaced that.

**Test.** `tests/test_invalid_text.py::test_whole_texts_are_kept_apart_by_their_bytes`
