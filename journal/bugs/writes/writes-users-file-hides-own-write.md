# After an edit of the users file, a user's own running `INSERT` was unknown to them, and took effect
Kind: outcome. State: fixed.

**Found by** a tester of the operator's tools.

**Showed.** An admin was demoted, or a provider was added while a service acted for its users. The status and the cancel then gave 404 and the repeat 409, which invites a second run under a new id.

**Cause.** A query was shown only to a caller with [as much clearance](../security/security-04-service-acts-as-oidc-admin.md) as it was sent with.

**Fix.** An acceptance also records a fingerprint of what vouched for its user: that very token, or a service's. That one goes on seeing it. Any other of that name with fewer rights, such as a
provider's next token after a demotion, gets 403 for a write, with the advice not to run it again. A tester of the first fix found that all of a provider's
tokens had one fingerprint, and that listings showed it.

**Cost.** A new field in the ledger, which older versions skip.

**Test.** `tests/test_identity.py::test_a_query_stays_with_the_token_that_sent_it_when_its_rights_shrink`, `::test_a_lesser_token_of_the_same_name_reads_nothing_but_hears_of_a_write`
