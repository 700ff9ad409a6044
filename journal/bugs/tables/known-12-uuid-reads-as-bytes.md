# A `uuid` column was `varbinary`, so that `TRY_CAST` to text was NULL
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Also in a table that Holdfast had made with that type.

**Cause.** UUIDs and other bytes of a fixed size had one Arrow type.

**Fix.** In a table, 16 fixed bytes now always mean a UUID, at any depth. Iceberg's `fixed` and Parquet's plain fixed bytes
become `varbinary` as they are read.
A view that was made before, and so declares bytes, goes on giving them.

**Cost.** SQL that treats such a column as bytes, such as `encode(id, 'hex')`, needs a cast.

**Test.** `tests/test_iceberg.py::test_a_uuid_is_one_and_sixteen_fixed_bytes_are_not`;
`tests/test_messy_files.py::test_what_is_read`, the tables `uuids` to `uuids_and_digests`
