# A login by browser that failed showed raw JSON, with no way back
Kind: promise. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** Cancelling at the provider, or opening a used callback again, ended on an error's JSON.

**Cause.** The callback answered a browser as it would a program.

**Fix.** It redirects to a page with the reason and a link to try again. The program that asked goes on waiting, so that the second try can still serve it. To tell it of the failure, a stranger's request would have to write to the store.

**Test.** `tests/test_login.py::test_a_login_that_is_cancelled_at_the_provider_can_be_tried_again`.
