# A CSV file without a header lost its first row, and a header could be read as a row
Kind: wrong. State: fixed.

**Found by** 57 small files as people save them.

**Showed.** The first row became the names if the file had no other row, or if its columns were text: postcodes, numbers with `NA`, mail addresses, categories. So did that of a part which `split` had cut off.
A header was counted as a row where files with byte order marks had been joined, and below a title or in a joined file of one column.

**Cause.** Only columns of numbers, dates and booleans were asked whether the first line fits them.

**Fix.** Columns of text vote too: by the pattern of their values, and by whether the first line's text recurs among them. A file that shares no column with any other is refused as well.
Taking every first line of text for a row, or refusing it, would break the usual file. So `ann,paris` above `bob,rome` alone is still a header, as it is for other readers.

**Test.** `tests/test_text_files.py::test_what_cannot_be_read_for_sure_is_refused_with_its_line`, `test_a_part_without_a_header_is_told_by_the_other_files` and `test_names_that_are_a_little_like_values_are_a_header`
