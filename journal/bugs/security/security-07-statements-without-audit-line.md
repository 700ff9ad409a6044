# Three ways to keep a statement out of the audit log
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A client hung up before its refusal; a write by Trino's protocol was never started; a query began with 64 KiB of
blanks.

**Cause.** The line was written in the request's own future. Nothing wrote one for a held write. Only the text said what was read.

**Fix.** Each front end decides and records in a task that outlives the connection, the start of a held write too. A held write
gets its line when it is withdrawn, or else from the collector before that removes it. Both bear the time at which it was sent, so
they read as one. An acceptance records the tables that were pinned, within views too, and the write's target, and the line has
both. A sibling: the line of a refused `EXECUTE` had only the name, and now has the statement that it stood for.

**Cost.** New fields in the ledger, in held statements and in the line. The collector reads the ledger once for each held
statement that it removes.

**Test.** `tests/test_audit.py::test_a_client_that_hangs_up_leaves_its_line`, `::test_a_write_that_never_starts_has_one_line`,
`::test_a_line_names_the_tables_whatever_is_cut_from_its_text`, `::test_a_refused_execute_has_its_statement_in_its_line`
