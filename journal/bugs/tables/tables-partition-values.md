# The partition folders `zip=00501` and `zip=501` were one value, and `k=1e-7` was text
Kind: wrong. State: fixed.

**Showed.** Also, DuckDB's `k=%5Cx00a` overrode the file's right bytes with their escaped text.

**Cause.** The type was inferred from each value alone, and the text was cast without a check.

**Fix.** Numbers are inferred only if the distinct texts stay distinct, and a double only if it has all the digits. An
exponent with a sign, `nan` and `inf` are doubles. Bytes in the file win over the path. Siblings: a value was rounded to the
files' decimal, date or timestamp, and is now refused; `%FE` and `%FF`, which are not UTF-8, were one character, and now stay
as written; a path that gives one column two values is refused. `007` alone is still 7, as in Spark and as documented:
nothing in the folder says whether its writer had text or a padded number.

**Cost.** A column in which two folders spell one number differently is `varchar`.

**Test.** `crates/formats/src/folder/hive.rs::a_type_is_inferred_only_if_it_keeps_the_values_apart`;
`tests/test_messy_files.py::test_what_is_read`, the tables `codes` and `by_bytes`
