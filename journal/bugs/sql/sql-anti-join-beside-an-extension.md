# `t ANTI JOIN u USING (k)` was an inner join in statements that Trino rejects, and an anti join once its rows were stored
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** With `ILIKE`, `::`, `QUALIFY` or another extension, the query gave the rows that it was to leave out. `SELECT * FROM t ANTI JOIN u
USING (k)` gave the inner join, but a table or view made from that text held the anti join, if both sides had another column of one name.

**Cause.** That our binder took [the word for an alias](sql-14-alias-semi.md) was taken to mean that Trino does. A write also chose the other
reading if the first one's columns did not suit it.

**Fix.** The parser notes syntax that Trino lacks, and the alias is tried in a strict context, in which an extension of names, types or
functions is an error. Only if that passes, or the join makes no sense, is the word an alias. The query alone decides, before any write.

**Cost.** A query with such a word is bound up to four times. Extensions that lie in a value, or that nothing marks, [needed more](sql-anti-join-beside-an-odd-value.md).

**Test.** `tests/sql/joins.sql`, `tests/test_writes.py::test_anti_does_not_become_a_join_because_its_rows_are_stored`
