# The next user of a console's tab saw the last one's statement
Kind: hole. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** After Sign out and another user's sign-in, the editor had the first user's SQL.

**Cause.** Sign out forgot only the token.

**Fix.** It clears all that the tab has stored.

**Test.** `tests/test_console_editor.py::test_the_next_user_of_a_tab_finds_an_empty_editor`.
