# A condition on a time lost the rows of files in milliseconds that Spark's `add_files` had imported
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** `SELECT *` gave a row of June 2024, and `WHERE year(ts) = 2024` none. Spark and Trino prune it too, but cannot read the column at all.

**Cause.** The importer copies a file's statistics unscaled, so the manifest says January 1970. Nanoseconds go the other way.

**Fix.** In a table with a name mapping, a file's bounds of a timestamp are not used if they lie within eight years of 1970, or beyond 2262. Its footer still prunes.
[Nanoseconds that all lie within 107 days of 1970](tables-imported-nanoseconds-of-1970.md) and [decimals](tables-imported-bounds-in-another-scale.md) were mended later.

**Test.** `tests/test_iceberg.py::test_an_imported_file_is_found_though_its_bounds_are_in_its_own_unit`
