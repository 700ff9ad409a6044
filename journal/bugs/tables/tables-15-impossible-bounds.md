# Rows vanished from filters and joins where a file's minimum was above its maximum
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `WHERE a = 5` found nothing in a file with a 5, as fastparquet writes for ordered categories.

**Cause.** The bounds went to the pruner unchecked.

**Fix.** One impossible pair discredits all of that column's statistics in the file or page index. So does a count of NULLs
that is above the rows, or equal to them beside a minimum. The pruner also drops inverted bounds from manifests. A category's
bounds can be wrong and yet in order, so those of fastparquet's dictionaries are never used, nor those of decimals from
Arrow's C++ before 4.0, which compared them as signed bytes. Bounds that are wrong but possible, from a writer not known for
that, cannot be told from true ones without reading what they are there to skip.

**Cost.** Such files are not pruned by that column.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the tables `inverted`, `all_null` and `categories`
