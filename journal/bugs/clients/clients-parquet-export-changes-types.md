# `--format parquet` wrote a `uuid` as bytes, and some timestamps with a zone as a struct
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** Read back, the key no longer joined to its table.

**Cause.** The file got the Arrow types of the page, which say less than SQL's.

**Fix.** The SQL types decide, at any depth. An `ipaddress` and a `time with time zone` are refused, as Parquet has neither.

**Test.** `tests/test_shell.py::test_a_parquet_file_has_the_types_and_values_of_the_result`
