# In a plain folder, the partition `zip=007` is read as the number 7
Kind: wrong. State: fixed.

**Found by** a review of the documents.

**Showed.** pyarrow partitions a table by a column of text that has `'007'`. Holdfast gives the `bigint` 7, as Spark does.

**Cause.** A folder records no types. Numbers are inferred [if the distinct texts stay distinct](tables-partition-values.md).

**Fix.** A column stays text if some value has a leading zero, which no writer gives to a number.
The exception is a column that is named for a unit of time and has at most three digits, such as `month=01`. Those are padded so that folders sort, and `WHERE month = 1` is everyday use.

| other rule | why not |
|---|---|
| All padded values are text | It breaks every comparison, sum and view of `month=01` |
| Two digits are a number, whatever the name | `state=06` would still lose its zero, in silence |
| Zeros at the end count too, as in `1.10` beside `1.9` | Tried. It makes text of `rate=27.50` beside `rate=7.5`, and a decimal drops no zero there |

**Cost.** A padded number under another name, such as `bucket=007` or `mes=01`, is now `varchar`. To compare it with a number is an error that names both types.

**Test.** `crates/formats/src/folder/hive.rs::only_a_part_of_a_time_loses_its_zeros`; `tests/test_messy_files.py::test_what_is_read`, the table `padded`
