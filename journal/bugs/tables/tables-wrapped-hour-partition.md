# A condition on a time lost the rows of an `hour` partition that had wrapped round
Kind: wrong. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** A row of the year 287,000 was missing from `WHERE at > TIMESTAMP '2000-01-01'`.

**Cause.** Iceberg's libraries count hours in 32 bits, so its partition says about 203,000 BC. That was taken for a bound.

**Fix.** A partition of time that is over 10,000 years from 1970 bounds nothing, and nor does the summary of a manifest that has one. The same goes for a `truncate` of integers by more than 2³⁰, which overflows in Java.
Smaller widths [were allowed for already](tables-widened-truncate-partition.md).

**Test.** `tests/test_iceberg.py::test_an_hour_that_wrapped_round_rules_no_row_out`; `crates/iceberg/src/partitions.rs::a_partition_is_undone_into_the_values_that_it_holds`
