# `(?i)(a)\1` did not match `aA`
Kind: wrong. State: fixed.

**Showed.** A back-reference always heeded case. Trino's does not beneath `(?i)`.

**Cause.** The library that parses patterns keeps that flag for letters alone.

**Fix.** The translation puts a letter that is repeated no times before each back-reference, and our matcher takes the flag from it. In 1,500
random patterns with look-around, atomic groups and back-references, nothing else differed from Trino. It refuses a `$` in a look-behind,
which we take.

**Test.** `tests/sql/regular_expressions.sql`
