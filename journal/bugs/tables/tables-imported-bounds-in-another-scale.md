# A condition on a decimal lost the rows of a migrated file with another scale
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** A file of `decimal(10,2)` beneath a column of `decimal(12,4)`, after Trino's `migrate`. `SELECT *` gave 11 and 20, and `WHERE amount > 10` nothing. Trino loses them too.

**Cause.** The importer copies the file's unscaled bounds, so the manifest says 0.11 to 0.2.

**Fix.** In a table with a name mapping, a manifest's bounds of a decimal are not used.

**Cost.** There only partitions and footers prune by a decimal.

**Test.** `tests/test_iceberg.py::test_an_imported_file_is_found_though_its_bounds_are_in_its_own_scale`
