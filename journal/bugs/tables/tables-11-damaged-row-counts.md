# A flipped bit in a row group's count of rows lost rows without an error
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 1,000 rows were 488.

**Cause.** The count was compared with nothing.

**Fix.** It must agree with each column's count of values, also where it is 0, and the counts must add up to the file's,
unless that is 0 as from early writers in Rust. The pages of a column chunk must add up to its count too, which catches one
kind of damage to their headers. No checksum covers the rest of a header, such as its encoding, nor a value in a file without
checksums: if what is left decodes, no reader could tell. The manifest list of this reproduction has its own entry.

**Test.** `tests/test_messy_files.py::test_what_is_refused_rather_than_read_wrongly`, the tables `fewer_rows`, `no_rows`,
`lost` and `long_page`
