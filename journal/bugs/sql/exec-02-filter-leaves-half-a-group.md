# An expression failed on a part of a group that a join was about to drop
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `dim JOIN (SELECT k, sum(a) / sum(b) ... GROUP BY k)` gave `DIVISION_BY_ZERO`, though no group's divisor is zero.

**Cause.** The join's keys were applied beneath the grouping to only some rows: as a dynamic filter that a scan takes for a hint, or as a
runtime filter that one scan of several left out because it dropped too little.

**Fix.** No dynamic filter passes an aggregate with keys. A runtime filter that is applied in more than one place is never left out. A third
way in, a Bloom filter's stranger that is pruned in some row groups only, is closed by
[exec-03](exec-03-filtered-scan-is-not-repeatable.md).

**Cost.** A query of one task no longer prunes beneath a grouping by a join's keys. A filter that passes nearly all rows is now tested in
co-located joins, and where it reaches several scans. Plans have one more field.

**Test.** `tests/test_runtime_filters.py::test_no_expression_meets_a_part_of_a_group`
