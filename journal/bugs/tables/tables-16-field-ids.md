# Nested Iceberg fields were NULL if a file's embedded Arrow schema lacked their ids
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `s.x` was NULL for 5.

**Cause.** The decoder copies fields' metadata from the embedded schema, in place of the ids of Parquet's.

**Fix.** `decoded_fields` takes the nesting and the ids from Parquet's schema alone. The embedded one only says what a plain
integer or string of bytes means, and a timestamp's zone.

**Test.** `tests/test_iceberg.py::test_field_ids_are_those_of_parquets_own_schema`
