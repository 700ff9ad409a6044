# Grouping by a sound part of a text was refused if another part of it was not UTF-8
Kind: promise. State: fixed.

**Found by** an independent test of [the refusal of such texts](tables-texts-that-differ-in-invalid-bytes.md).

**Showed.** `GROUP BY json_extract_scalar(j, '$.kind')` gives `NOT_SUPPORTED`. `8a86cb85` answered it rightly.

**Cause.** A key is traced to whole columns, whose scans then refuse any invalid value.

**Fix.** Such a value is [escaped](../../invalid-text.md#one-escaped-form), and functions carry its bytes. No key is refused any more.

**Test.** `tests/test_invalid_text.py::test_texts_that_differ_in_invalid_bytes_are_never_taken_for_one`
