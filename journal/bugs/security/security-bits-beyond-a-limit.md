# A page of Arrow had the booleans of rows beyond a view's `LIMIT`
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** The byte of the one row of a view held the values of the next seven.

**Cause.** The barrier copied only columns with NULLs or children, and a slice of bits is written by whole bytes.

**Fix.** It copies booleans too, and any column that has a bitmap of NULLs.

**Test.** `tests/test_barrier.py::test_a_page_of_arrow_has_no_bit_of_the_rows_beyond_a_limit`
