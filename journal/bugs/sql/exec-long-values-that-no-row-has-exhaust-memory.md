# A function of a dimension's text ran out of memory for long values that no row had
Kind: promise. State: fixed.

**Found by** an independent test, before any release had it.

**Showed.** `sum(cardinality(split(body, ' ')))` over a join failed on a worker of 512 MiB. The joined rows had texts of a few bytes, and the table's other 7,000 rows had 8 KB each.

**Cause.** An expression was computed for 8,192 values of a dictionary at a time, whatever their size. Only its result was limited, and not what it needed on the way.

**Fix.** It gets at most 1 MiB of values at a time. A dictionary with a larger value is left to the rows.

**Test.** `tests/test_encoded_memory.py::test_long_values_that_no_row_has_do_not_fail_the_query`
