# `JOIN ... USING ("$path")` failed with `COLUMN_NOT_FOUND`
Kind: promise. State: fixed.

**Showed.** Trino joins on that column. No release had this.

**Cause.** Tables get the column only if the statement names it, and only expressions were searched for the name.

**Fix.** The lists of `USING` are searched too.

**Test.** `tests/test_paths.py`
