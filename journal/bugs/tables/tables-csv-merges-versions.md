# A CSV column with both `1.1` and `1.10` became a double, which made them one value
Kind: wrong. State: fixed.

**Showed.** A grouping by a column of versions merged those two.

**Cause.** Each value was judged alone, and alone `1.10` is a price.

**Fix.** A column is text if one file's sample has two fractions that differ only in their last zeros. Whole numbers do not count, and nor do two files, since
programs write one price as `27.5` and as `27.50`. To make text of `27.50` beside `7.5` too would break the sums of prices that were typed by hand.
So `1.10` beside only `1.9` is still a number, and takes a declared table.

**Test.** `tests/test_text_files.py::test_values_that_differ_only_in_their_last_zeros_stay_apart`
