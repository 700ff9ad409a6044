# Small Parquet files that declared huge sizes made a coordinator or every worker allocate gigabytes
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A fixed length of 2³¹, a long name above 50,000 columns, a dictionary of 2³¹ values in a delete file, a row group
of 2⁴⁵ rows, and Iceberg's `fixed[2000000000]`.

**Cause.** The sizes were believed, outside any scope.

**Fix.** A footer may have 128 MiB, and is decoded in a scope with a budget in proportion to its size, which covers its
embedded Arrow schema too. Bytes of a fixed size are `varbinary` in a table, and have no bounds above 256 bytes. A row group
has fewer than 2³¹ rows. Deletes are [decoded in a scope](tables-03-valid-table-outgrows-workers.md). The cases of this
reproduction that are about Iceberg's metadata files and manifest lists were closed by our own readers of those.
On a worker, a footer's scope also asks the ceiling. On a coordinator one footer may take at most 1 GiB, and that only if it
has 40 MiB itself. What a plan's footers take together is [another bug](tables-footers-of-one-plan-add-up.md).

**Test.** `tests/test_large_tables.py::test_a_footer_that_would_not_fit_a_worker_once_it_is_decoded`;
`tests/test_large_tables.py::test_columns_that_claim_a_huge_fixed_size`,
`test_a_delete_file_that_claims_a_huge_dictionary` and `test_files_with_position_deletes_that_claim_too_many_rows`;
`tests/test_messy_files.py::test_what_is_refused_rather_than_read_wrongly`, the table `long_paths`
