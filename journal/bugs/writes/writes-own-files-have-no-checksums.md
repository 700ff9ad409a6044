# A flipped bit in a data file that Holdfast had written gave a wrong answer
Kind: wrong. State: fixed.

**Found by** a tester of the operator's tools.

**Showed.** 35 of 45 flips changed a sum, with no error.

**Cause.** The library's writer adds no checksums to pages.

**Fix.** Each row group's pages are copied into the file with a CRC (`write/checksums.rs`), which our scans check. Parquet has none for its footer or its page headers, and files that were written earlier stay as they are.

**Cost.** One more copy of each row group, and up to six bytes a page. A row group may exceed its size by one batch.

**Test.** `tests/test_writes.py::test_a_flipped_bit_in_a_written_page_is_noticed`
