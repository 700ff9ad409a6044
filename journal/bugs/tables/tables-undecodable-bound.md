# One bound that did not decode stopped an Iceberg table
Kind: promise. State: fixed.

**Showed.** `CORRUPT_FILE`, even for `count(*)`. DuckDB 1.5.5 truncates a text's lower bound at 16 bytes, within a character.

**Cause.** A failure to decode a bound failed its whole manifest.

**Fix.** Such a bound is unknown, whatever its type. So is an empty boolean or decimal, for which the library made up a value.

**Test.** `tests/test_iceberg_manifests.py::test_a_bound_that_does_not_decode_rules_nothing_out`
