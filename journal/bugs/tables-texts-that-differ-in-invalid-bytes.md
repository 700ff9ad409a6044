# Texts that differ only in bytes that are not UTF-8 are equal, and a copy stores U+FFFD for those
Kind: wrong. State: open.

**Found by** an independent review of the known limits.

**Showed.** `caf\xE8` and `caf\xE9` fall into one group and join each other, where Trino keeps them apart. `INSERT ... SELECT` and `CREATE TABLE AS` write the replaced text.

**Cause.** Arrow's text must be UTF-8, so a scan [replaces such bytes](../invalid-text.md).

**Fix.** Three ways were weighed, and none has been built.
- Give each bad byte a code point of its own, and turn it back in pages, files and `to_utf8`. That matches Trino, but corrupts valid text with those 128 code points, unless every source of text escapes them too: valid pages, literals, `chr`, `from_utf8`, JSON and URLs. This is the one to try.
- Put such a code point after each U+FFFD. Nothing collides, but `substr` and `replace` part the two.
- Refuse where such a value is a key or is written. One bad byte then fails a grouping whose answer is right today.

**Workaround.** Find such values with `strpos(c, U&'\FFFD') > 0`, and have their writer store UTF-8. `UPDATE` and `optimize` keep the bytes.

**Test.** `tests/known_issues/test_rows.py::test_texts_that_differ_in_invalid_bytes_are_not_equal`
