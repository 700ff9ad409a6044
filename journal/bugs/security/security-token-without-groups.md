# A token without the claim of groups escaped the rules against its user's groups
Kind: hole. State: fixed.

**Found by** a review of the documents.

**Showed.** Unless `groups_claim` was set, a user could ask the provider for fewer scopes, and was then in no group.

**Cause.** An absent claim counted as unknown only with that setting.

**Fix.** It always does.

**Cost.** A provider that sends no groups needs `groups_claim = ""`.

**Test.** `crates/net/src/auth/oidc.rs::a_token_that_does_not_tell_its_groups_may_be_in_any`
