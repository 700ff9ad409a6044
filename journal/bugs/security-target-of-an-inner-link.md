# A rule does not hold where the target of a link within its table is reached directly
Kind: hole. State: open.

**Showed.** `secret/day=1` is a link to `moved` on another disk. Whoever is denied `secret` reads that partition if the disk is a catalog too, and the rules allow `moved`.
It takes an operator who has set up both.

**Found by** an attacker with the source.

**Cause.** Nothing at a link's target says what leads to it. [Other names](security-second-names.md) are found by the links in each root and in the table that is read.

**Fix.** Not made. It takes a walk of every restricted table for each query, and one such table that cannot be listed would stop them all. An index would miss new links.
Until then, give the target a rule of its own.

**Test.** `tests/known_issues/test_security.py::test_a_rule_holds_for_what_a_link_within_its_table_leads_to`
