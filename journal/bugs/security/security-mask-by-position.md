# Dropping a field lifted a mask that picks fields by position
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** With `address[1]` in the mask, dropping the city showed the street.

**Cause.** Only the names in a rule were held against earlier schemas.

**Fix.** [Bindings](../../bindings-of-rules.md) note which fields have moved. A rule that takes such a row whole, or such a table by `*` or a list of aliases, is refused.

**Test.** `tests/test_renames_and_rules.py::test_a_rule_that_goes_by_positions_is_refused_once_they_change`
