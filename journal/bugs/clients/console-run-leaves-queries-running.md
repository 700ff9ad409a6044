# Each Run in the console left the earlier query running
Kind: promise. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** After a double click, Cancel stopped one of two queries.

**Cause.** Only a live write was asked about.

**Fix.** Run with the SQL of the live query goes on following it. Other SQL is asked about, with a button that cancels the first. To cancel it unasked could lose an hour's work.

**Test.** `tests/test_console_editor.py::test_run_leaves_no_query_running_unasked`
