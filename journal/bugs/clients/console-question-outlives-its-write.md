# The console said that a write goes on after it had ended, and then sent it again without a warning
Kind: outcome. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** After a second Run during an `INSERT`, the banner stayed beside `complete`. Its "Send it anyway" wrote a second copy.

**Cause.** The question was drawn once.

**Fix.** It is drawn from each new status, and goes when it has no reason left.

**Test.** `tests/test_console_editor.py::test_the_question_about_a_live_write_follows_its_end`
