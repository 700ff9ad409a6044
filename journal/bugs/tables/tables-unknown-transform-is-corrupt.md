# An Iceberg table that lists an unknown transform gives `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** an independent test of other engines' files.

**Showed.** That is so even if no file has that partition spec. Version 3 requires a reader to ignore the field.

**Cause.** The `iceberg` library takes only the very word `unknown` for one.

**Fix.** In partition specs and sort orders, any other transform is parsed as `unknown`, as is one of several columns. It prunes nothing. Its values are decoded by the manifest's own types,
since they still say which deletes apply to a file. No file is written for such a spec.

**Test.** `tests/test_iceberg.py::test_an_unknown_transform_rules_nothing_out_but_still_confines_deletes`; `tests/test_transitions.py::test_no_file_is_written_for_an_unknown_transform`
