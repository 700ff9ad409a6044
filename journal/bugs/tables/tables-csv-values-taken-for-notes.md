# A sound CSV file was refused if its last value was `(2 rowers)`, or its only column began with `+1.5`
Kind: promise. State: fixed.

**Found by** an independent test of [the refusal of counts of rows](../tables-csv-notes-that-look-like-rows.md).

**Showed.** Both gave `CORRUPT_FILE`: the first as a count of rows, and the second as a second header.

**Cause.** Any word that began with `row` made a count. And only a cell that began with a digit showed that a row was no header.

**Fix.** The word must be `row`, `rows` or `row(s)`. A sign or a point may come before the digit.

**Test.** `tests/test_text_files.py::test_a_value_that_is_a_little_like_a_note_is_a_row`
