# Conditions lost rows in categories of text that pyarrow wrote before version 11
Kind: wrong. State: fixed.

**Showed.** In a file by pyarrow 5.0, a third of a category's 102,000 rows were NULL. `WHERE v IS NULL` found none, in `30fea0d4` too.
With counts taken from footers, `count(v)` gave 102,000.

**Cause.** Those versions write wrong statistics for dictionary arrays of text, and the figures look possible. For two chunks that hold `m`, `n` and `a`, NULL, `z`:

| pyarrow | bounds | NULLs |
|---|---|---|
| 3.0 | `a` to `z` | 0 |
| 6.0, 10.0 | `m` to `n` | 0 |
| 11.0, 12.0 | `a` to `z` | right |

Dictionaries of integers and of bytes of a fixed length were right in all.

**Fix.** The statistics of such a column are not used. The writer's version and the embedded Arrow schema identify it, so other text still prunes.
Files without that schema, and imported ones, were [mended later](tables-statistics-of-old-categories-elsewhere.md).

**Test.** `tests/test_messy_files.py::test_the_statistics_that_an_old_pyarrow_gives_categories_lose_no_row`
