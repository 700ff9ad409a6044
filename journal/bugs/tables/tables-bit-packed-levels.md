# NULLs in Parquet's encoding `BIT_PACKED` landed on other rows
Kind: wrong. State: fixed.

**Found by** an independent test of bugs that other engines have had.

**Showed.** In a file that was made by hand, and that Parquet's Java reader reads rightly.

**Cause.** The format packs them from the highest bit of each byte, and Arrow's decoder unpacks them from the lowest.

**Fix.** A page with such levels is refused by name. No current writer uses them.

**Test.** `tests/test_as_written.py::test_levels_in_the_encoding_bit_packed_are_refused_if_the_column_has_any`
