# A date of `infinity` made its page a 400 in JSON, and some rows and maps raised Python's own errors
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Also, a row with two fields of one name lost one in JSON.

**Cause.** Arrow's calendar ends in the year 262,142. JSON's objects and Python's dicts need distinct keys, and Python's must
be hashable.

**Fix.** Such dates and timestamps are printed by our own calendar. A repeated name gets its position added, in JSON and in
the cursor. Nested keys become tuples. Any other value that Python cannot hold is a `DataError` that names its column.

**Test.** `crates/coordinator/src/json/mod.rs::dates_that_stand_for_infinity_are_spelled_too` and
`fields_of_one_name_are_told_apart`;
`tests/clients/test_own_python.py::test_rows_and_maps_that_are_no_plain_dicts_keep_all_their_values`
