# A user shed a view's mask by reading through a service
Kind: hole. State: fixed.

**Showed.** A user's token put her among the `contractors`, for whom a view masks a column, and the access file put her in another group.
With her token she got the mask. Through a service that acted for her she got the value. No release had this.

**Cause.** Without a token, `current_groups()` gave the file's groups alone if the file had any for the user and no `groups_claim` was set.
That guessed that the cluster keeps all its groups in the file. But the claim `groups` counts by default.

**Fix.** The call fails wherever the provider's groups are unknown, which is also where the access rules assume the worst.
A cluster whose provider only logs users in says so with `groups_claim = ""`, and a user then has the same groups with a token and without.

**Test.** `tests/test_current_groups.py::test_a_service_cannot_shed_the_groups_that_only_tokens_tell`
