# A link into a denied table was not seen if it led on from there
Kind: hole. State: fixed.

**Showed.** `secret/day=1` was a link to another disk, and `recent/day=1` a link to that. Whoever was denied `secret` read it as `recent`, or in a catalog of that disk.

**Found by** an attacker with the source.

**Cause.** Only the end of a chain of links counted, and no link within another table.

**Fix.** A path is followed step by step, and each link on the way counts. A table whose rule could take something is searched for links.

**Cost.** For a user from whom a rule on a folder's table could take something, each pin of a table on a disk walks that folder. A table into which a denied one links is denied too.

**Test.** `tests/test_second_names.py::test_a_link_leads_round_no_rule_on_a_table_that_is_made_of_links`
