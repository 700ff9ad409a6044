# The console's Next skipped the rest of a large page
Kind: wrong. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** In another client's result, row 20,001 followed row 1,000.

**Cause.** Only the first 1,000 rows of a page were drawn.

**Fix.** Next and Previous step through a page in parts.

**Test.** `tests/test_console_editor.py::test_paging_skips_no_row_of_a_large_page`.
