# After an edit of the users file, a user's own running `INSERT` was unknown to them, and took effect
Kind: outcome. State: fixed.

**Found by** a tester of the operator's tools.

**Showed.** An admin was demoted, or a provider was added while a service acted for its users. The status and the cancel then gave 404 and the repeat 409, which invites a second run under a new id.

**Cause.** A query was shown only to a caller with [as much clearance](security-04-service-acts-as-oidc-admin.md) as it was sent with.

**Fix.** An acceptance also records a fingerprint of what vouched for its user: a token of the file, the provider, or a service. That one goes on seeing it.

**Cost.** A new field in the ledger, which older versions skip.

**Test.** `tests/test_identity.py::test_a_query_stays_with_the_token_that_sent_it_when_its_rights_shrink`
