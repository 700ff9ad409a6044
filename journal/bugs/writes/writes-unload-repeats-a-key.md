# `UNLOAD` wrote a row with two fields of one name as a JSON object with a repeated key
Kind: wrong. State: fixed.

**Found by** an independent test of [`UNLOAD`](../../unload.md).

**Showed.** `ROW(field1 int, int)` became `{"field1":1,"field1":2}` in CSV and JSON, of which a reader keeps one value.

**Cause.** Only the names of columns were checked.

**Fix.** Such a row is refused, as it is for Parquet.

**Test.** `tests/test_unload.py::test_a_mistake_is_named`
