# A repeated group that can match nothing captured another text than in Trino
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `regexp_extract('a,b', '(\w*,?)+', 1)` was `b`, and is empty in Trino and Java. Beneath `(?i)`, `\p{Lu}` matched small letters, and `ß` did not match `SS`.

**Cause.** An automaton runs no last, empty round. Its engine folds the case of every class, and only letter by letter.

**Fix.** For such a pattern the automaton only says whether and where a match starts, and the backtracker finds its end and groups. The translation
keeps a class outside brackets from being folded, and lets a ligature and its letters match each other.
A tester found that this took letters within a comment, or before a space and a quantifier, for a ligature. That is mended.

**Cost.** Such a match can be refused for backtracking too often. [Two oddities of Trino's inside brackets](../../../docs/sql.md#where-the-answer-differs) are not copied.

**Test.** `tests/sql/regular_expressions.sql`
