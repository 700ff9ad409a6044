# A service read an OIDC admin's results by acting under that name
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With `admin_group` and a pattern of impersonation, the service listed the admin's queries and read their pages.

**Cause.** A query was shown to whoever had its user's name.

**Fix.** An acceptance records the clearance with which it was sent: a name, a name with its real groups, or an admin's. It is
shown to no lesser caller, by any route, listing or repeated submission. A sibling: a provider's token with the name of a
`[[user]]` who is no admin was that user. It is refused now.

**Cost.** New fields in the ledger, which older versions skip. Queries that an older version accepted or retired go by the name
until they expire.

**Test.** `tests/test_identity.py::test_a_service_reads_no_result_that_took_its_users_own_token`, `::test_no_other_token_gets_in`
