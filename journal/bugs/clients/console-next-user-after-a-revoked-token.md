# After a token was revoked or had expired, the tab's next user saw the last one's SQL
Kind: hole. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** The editor had the first user's SQL and query id, also after a reload. A cancel's banner outlived Sign out too.

**Cause.** A refused token was forgotten, and nothing else. The console did not know whose token it had.

**Fix.** What a tab stores belongs to a user, whom `GET /v1/user` names. Another user's sign-in clears it and reloads the page, as Sign out does. Clearing at each refusal was simpler, but would lose a draft, an unanswered write's id and an undelivered cancel whenever a token expires.

**Test.** `tests/test_console_editor.py::test_the_next_user_of_a_tab_finds_an_empty_editor`
