# `CAST(json_parse(text) AS ...)` lost the digits of decimals
Kind: wrong. State: fixed.

**Showed.** A column with `1.123456789012345678`, cast to a row of `decimal(38, 18)`, gave `1.123456789012345700`. The order of members, `-0` and repeated names differed from Trino too.

**Found by** a comparison with Trino over columns. The cases had used constants, for which Trino loses the digits as well.

**Cause.** `json_parse` writes each fraction as a double. Trino's optimizer fuses it with a cast to an array, a map or a row, which then reads the text.

**Fix.** The same fusion, when an expression is simplified. In the binder it would have missed a `json_parse` in a subquery, and hidden one that is a key of
`GROUP BY`. `try` of such a cast no longer becomes `TRY_CAST`, which Trino does not fuse.

**Test.** `tests/sql/json.sql`
