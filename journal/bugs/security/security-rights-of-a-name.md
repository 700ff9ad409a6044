# A view ran as an admin who shared its owner's name, and a token could leave its groups untold
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A name had an admin's token and an ordinary one. A view that was made with the second read a hidden column. And a provider's token with no claim of groups, or with one that held no texts, escaped the rules against its user's groups.

**Cause.** In both, rights that were not established were taken to be the wider ones.

**Fix.** A view's owner is an admin only if every token of that name is. Groups count as unknown if their claim is malformed, if `hasgroups` stands in for it, or if it is absent though `groups_claim` names it.
Without that setting an absent claim still meant no groups, [until later](security-token-without-groups.md).

**Cost.** An admin who also has an ordinary token needs rules for their views. With `groups_claim`, a provider that omits an empty claim puts such a user under all rules that take from a group.

**Test.** `tests/test_second_names.py::test_a_view_has_no_rights_of_an_admin_who_shares_its_owners_name`,
`crates/net/src/auth/oidc.rs::a_token_that_does_not_tell_its_groups_may_be_in_any`
