# A token with fewer groups read the results that took more
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A user's token of the group `finance` read a table. Her token without that group was denied the table, but listed that query and read its pages.

**Cause.** [The clearance](security-04-service-acts-as-oidc-admin.md) told only whether a token had groups, and not which.

**Fix.** An acceptance records a fingerprint of each group of its token that the rules name. Another token must have them all.
Two testers showed that a group can take rights away too, so it may have no further group that a rule restricts.

**Cost.** New fields in the ledger, which older versions skip. A user who leaves or joins such a group loses her running queries when her token is renewed.

**Test.** `tests/test_identity.py::test_a_token_without_a_group_reads_no_result_that_took_it`
