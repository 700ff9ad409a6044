# Members of a restricted OIDC group got round its rules by a view
Kind: hole. State: fixed. Also: known-15

**Found by** an outside check of `6e38e5b`.

**Showed.** One member's view gave another a hidden column, or a denied table.

**Cause.** A view's owner was taken to be in none of the provider's groups, which can be more than the owner ever had.

**Fix.** Groups that are not known are no longer none. Each rule for a group may then be the one that decides, and only what all
of those allow is allowed. Storing the groups with the view would miss an owner who joins a group later. A user for whom a service
acts shed the groups in the same way, and is treated alike.

**Cost.** With a provider, a view or an impersonated user can be refused by a rule for a group that they are not in. An earlier
rule that names the user mends that.

**Test.** `tests/test_identity.py::test_nobody_sheds_a_group_of_their_token_by_a_view_or_a_service`,
`crates/coordinator/src/access/rules.rs::groups_that_are_not_known_take_away_and_give_nothing`
