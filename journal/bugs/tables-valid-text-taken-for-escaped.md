# Valid text with some of Unicode's last code points can be taken for text that is not UTF-8
Kind: wrong. State: open.

**Found by** an independent test.

**Showed.** It takes one of two set-ups, and no language's text has these characters:
- A text is made to be exactly the [escaped form](../invalid-text.md#one-escaped-form) of invalid bytes, with the noncharacters U+10FFFF and U+FDD0 in their places. It is shown and copied as those bytes.
- A text has a private-use character from U+10FE80 to U+10FEFF, and a text in the same batch is not UTF-8. `length`, `substr` and `LIKE '_'` then count that character as four.

**Cause.** Arrow's text must be valid, so invalid bytes are spelled with valid characters.

**Fix.** Not built, though nothing rules it out. For the first, scans, literals and functions that make text would all have to escape such an imitation in turn.
For the second, a function would have to run on a batch's valid rows apart from the others, which leaves only a row that has both.

**Workaround.** None for the first. For the second, mend the invalid text with `from_utf8(to_utf8(c))`.

**Test.** `tests/known_issues/test_tables.py::test_valid_text_is_never_taken_for_invalid_bytes`
