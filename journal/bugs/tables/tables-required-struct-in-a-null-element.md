# A sound file was called corrupt if a NULL element of a list or map had a required struct in it
Kind: promise. State: fixed.

**Found by** [reading the later fixes of arrow-rs](../../fixes-in-our-libraries.md).

**Showed.** `CORRUPT_FILE`, for `list<struct<i: required struct<x: required int>>>` with a NULL element, as PyArrow writes it.

**Cause.** Arrow's decoder gives `x` a NULL there, but not `i`. That array is invalid.

**Fix.** As it leaves the decoder, such a struct gets the NULLs of its required fields.

**Test.** `tests/test_parquet_dialects.py::test_a_required_struct_may_be_in_a_null_element`
