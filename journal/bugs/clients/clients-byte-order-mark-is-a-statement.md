# A script stopped at a byte order mark that only comments or a semicolon followed
Kind: promise. State: fixed.

**Found by** an independent test of the shell.

**Showed.** Files from Windows that were joined by `cat` gave "the query is empty".

**Cause.** The engine takes the mark for a space, and the shell took it for code.

**Fix.** The shell agrees with the engine.

**Test.** `crates/holdfast/src/client/statements.rs::a_byte_order_mark_is_no_statement`.
