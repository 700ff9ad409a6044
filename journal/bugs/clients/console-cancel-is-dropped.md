# The console dropped a cancel in silence when its view was left
Kind: outcome. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** With the coordinator away, Cancel and then Details let an `INSERT` commit.

**Cause.** The cancel's repeats ended with the view that had begun them.

**Fix.** Cancels belong to the tab (`cancel.js`). A banner says that one is undelivered, refused or too late.

**Test.** `tests/test_console_editor.py::test_a_cancel_is_delivered_after_its_view_is_left`.
