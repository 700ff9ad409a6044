# A link into a denied table was not seen if it led on from there
Kind: hole. State: fixed.

**Showed.** `secret/day=1` was a link to another disk, and `recent/day=1` a link to that. Whoever was denied `secret` read it as `recent`.

**Found by** an attacker with the source.

**Cause.** Only the end of a chain of links counted.

**Fix.** A path is followed step by step, and each link on the way counts. [One case is left](security-target-of-an-inner-link.md).

**Test.** `tests/test_second_names.py::test_a_link_leads_round_no_rule_on_a_table_that_is_made_of_links`
