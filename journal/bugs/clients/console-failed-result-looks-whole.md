# The console showed the first rows of a failed query, and a partial list of queries, as if they were whole
Kind: wrong. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** A query that failed after its first page had a small "failed" badge above 1,000 ordinary rows.

**Cause.** The editor never read the status's `error`, nor the list its `whole`.

**Fix.** The error takes the place of the rows. The list says that queries are missing.

**Test.** `tests/test_console_editor.py::test_a_query_that_fails_after_its_first_page_shows_the_error_and_no_rows` and `test_a_list_that_lacks_queries_says_so`.
