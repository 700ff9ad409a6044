# In a regular expression, `\b` finds a boundary inside `m²` and `1½`, where Trino has none
Kind: wrong. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `regexp_like('40 m²', '\b\d+ m\b')` is true.

**Cause.** The boundary is passed on to Rust's engine, whose word characters are not Joni's.

**Fix.** Trino was asked about every code point. The engines differ in eight: `²³¹¼½¾` are part of a word only in Trino's, and U+200C and U+200D only in Rust's.
If the pattern has a boundary, a text with one of those is searched by our backtracker, which has Trino's rule. The same survey showed that `\p{Word}` lacked alphabetic signs such as `Ⅳ`.

**Cost.** Such a search can take the square of its text's length. An independent test showed that `\b(\w+\s*)+:` then passed the limit on steps with 59 characters, so the backtracker now remembers the states that have failed.

**Test.** The last cases of `tests/sql/regular_expressions.sql`
