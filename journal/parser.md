# A parser of our own

**The problem.** We parsed with `sqlparser`'s generic dialect, and then mended the tree. That dialect is the union of
many, and not Trino's. Of the statements in Trino's own tests, an independent check found 747 that failed on
`VALUES 1, 2` alone, and 162 on types such as `array(integer)`. Worse, some texts parsed and meant something else:
`'Q' || n + 1` bound `||` as tightly as `*`, and `1_000` was `1 AS _000`. Each clause that the library accepts and we
would ignore had to be found and refused by hand. And the library backtracks, so a mistake inside a subquery in `FROM`
was reported far from its place; we parsed subqueries a second time just to find it.

**The options.** None but the last was built, so there are no numbers for the others.

| option | why not, or why |
|---|---|
| A `Dialect` of our own for `sqlparser` | It can change precedence and add expressions. But the binder would still face a tree with every engine's clauses, each of them a chance to ignore something in silence, and the tree changes with each upgrade of DataFusion. |
| Generate a parser from Trino's ANTLR grammar | The grammar is ambiguous and leans on adaptive prediction, whose time we could not bound. The build would need Java, and our extensions a fork of the grammar. |
| **Recursive descent, by hand** | The tree holds only what we bind, so whatever else is refused by name where it is read. With the tree, it is about 3,200 lines. |

**How it stays linear.** It never backtracks. Trino reserves few words, so `limit`, `window` and `filter` may be
aliases; two tokens of lookahead decide. A `(` may open a query, a join, a row or a lambda's parameters; one pass pairs
the brackets first, and the token after the partner decides. Every cycle of the grammar passes a counter of depth, and
every loop that deepens the tree has a bound. A test repeats 29 pieces of syntax 10,000 times in 7 places, on a sixteenth
of a planning thread's stack.

**Special syntax becomes calls.** `SUBSTRING(s FROM 2)`, `EXTRACT`, `AT TIME ZONE` and `LISTAGG` reach the binder as calls
that the registry of functions resolves, and `SHOW` and `DESCRIBE` reach it as queries. Spans compare as equal, so the
derived equality of the tree is the structural one that `GROUP BY` needs.

**Parameters are bound as text.** Binding them in the tree would be tidier. But a query is accepted, stored and compared
with a repeated submission as one text, and a coordinator keeps no session.

**How it was checked.** It read 9,145 statements from Trino's documentation and tests, and 2,255 of our own. The first run
found one feature that failed with a syntax error instead of being refused by name, the measures of row patterns
(`x OVER w`), and one extension that had been lost, `x > ANY (array)`.

**Wrong guesses.**
- Trino reads `x IN ((SELECT ...))` as a list of one scalar subquery, and fails if it has two rows. We do the same.
- It lowers the capitals of a row type's field names unless they are quoted. Our first version kept them.
- Clients state their capabilities only in the `POST`. Our first version read them from each request, so JDBC got
  timestamps rounded to milliseconds. Each `nextUri` now carries the one that matters.
- The first comparison with Trino called any difference under a `LIMIT` a matter of ties, which excused 12 of the 116 TPC
  queries on an engine known to answer them differently. It now asks Trino again without the `LIMIT`.
