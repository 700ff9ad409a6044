# The console dropped the sign of `-0.0`, and reordered fields and keys
Kind: wrong. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** The grid and its CSV differed from `holdfast sql`. By the code, a browser without `JSON.rawJSON` also rounded integers over 2^53.

**Cause.** Cells went through JavaScript's numbers and objects.

**Fix.** Each cell keeps the text that the coordinator wrote.

**Test.** `tests/test_console_editor.py::test_values_are_shown_as_the_coordinator_wrote_them`.
