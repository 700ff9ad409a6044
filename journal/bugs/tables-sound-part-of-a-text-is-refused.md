# Grouping by a sound part of a text is refused if another part of it is not UTF-8
Kind: promise. State: open.

**Found by** an independent test of [the refusal of such texts](tables-texts-that-differ-in-invalid-bytes.md).

**Showed.** `GROUP BY json_extract_scalar(j, '$.kind')` gives `NOT_SUPPORTED`. `8a86cb85` answered it rightly.

**Cause.** A key is traced to whole columns, whose scans then refuse any invalid value.

**Fix.** In part: [a key that is a whole value](tables-one-bad-byte-fails-a-grouping.md) is now answered, [also if it is measured](tables-measured-key-is-refused.md). Its tag cannot pass through a function, which would count or cut it.
A computed key cannot simply be refused for having U+FFFD, since sound text often has that. It needs to know for each row whether the stored value was invalid, which no plan carries.

**Workaround.** Write `from_utf8(to_utf8(c))` in place of the column.

**Test.** `tests/known_issues/test_invalid_text.py`
