# Valid text with some of Unicode's last code points could be taken for text that is not UTF-8
Kind: wrong. State: fixed.

**Found by** an independent test.

**Showed.** It takes one of two set-ups, and no language's text has these characters:
- A text is made to be exactly the [escaped form](../../invalid-text.md#one-escaped-form) of invalid bytes, with the noncharacters U+10FFFF and U+FDD0 in their places. It is shown and copied as those bytes.
- A text has a private-use character from U+10FE80 to U+10FEFF, and a text in the same batch is not UTF-8. `length`, `substr` and `LIKE '_'` then count that character as four.

**Cause.** Arrow's text must be valid, so invalid bytes are spelled with valid characters.

**Fix.** An escaped text has a tag, which workers derive from the store's random marker. No user sees it, so none can write the form. A function runs on a batch's valid rows apart from the others.
Hashes and sketches take the stored bytes: `sha256(varchar)` had hashed the escaped form.

Escaping an imitation in turn was weighed and not built. Scans, literals and every function that makes text would pay for the check, and footers' bounds, Bloom filters and partitions' values would need it too, or they would prune its row.

**Test.** `tests/test_invalid_text.py::test_valid_text_is_never_taken_for_invalid_bytes`, `tests/test_invalid_text.py::test_hashes_of_text_are_those_of_its_stored_bytes`
