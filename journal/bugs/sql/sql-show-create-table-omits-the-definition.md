# `SHOW CREATE TABLE` gave a statement that makes another table, and `DESCRIBE` had no comments
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** The text lacked `NOT NULL`, comments, the format's version and the partitioning, even of a table that was made here with them.

**Cause.** Both were answered from the columns of `SELECT *` alone.

**Fix.** For an Iceberg table they come from its metadata (`formats/iceberg/declaration.rs`), and so do the columns' comments in `information_schema` and `system.jdbc`.
A hidden column's comment and partition fields are left out with it. [trino.md](../../../docs/trino.md#the-session) lists what is still not shown.

**Test.** `tests/test_writes.py::test_show_create_table_gives_the_statement_that_makes_the_table`,
`tests/test_access.py::test_a_definition_has_neither_the_comment_nor_the_partitioning_of_a_hidden_column`,
`tests/catalogs/test_shared_tables.py::test_a_table_is_described_as_trino_describes_it`
