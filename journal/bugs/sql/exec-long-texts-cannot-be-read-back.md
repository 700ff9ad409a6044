# A file of many long texts that compress well gives `MEMORY_LIMIT_EXCEEDED`, even for `LIMIT 1`
Kind: promise. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** A worker of 1 GiB could not read 64,000 texts of 20 KB that it had written.

**Cause.** A scan decodes 131,072 rows at once, whatever their size.

**Fix.** A block has as many rows as take 64 MiB, by the uncompressed size of their row group.

**Test.** `tests/test_memory.py::test_one_row_of_many_long_texts_is_read`
