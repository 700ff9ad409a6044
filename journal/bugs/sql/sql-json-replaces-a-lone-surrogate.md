# JSON functions turn the escape of half an emoji into `?`, so different values become equal
Kind: wrong. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `json_parse` makes one value of `"\ud83d"`, `"\ud83c"` and `"?"`. Trino keeps three.

**Cause.** `Quoted::decode` replaces a lone surrogate, which is right for a `varchar`. It is also used where JSON is written again.

**Fix.** A decoded string remembers its lone surrogates (`json/text.rs`). They are written again, tell names apart, and sort as in Trino. A search for `'?'` no longer finds one.
`json_array` and `json_object` keep one that comes by `FORMAT JSON`, where Trino, unlike in its `json_query`, writes `?`.

**Test.** The last cases of `tests/sql/json.sql`
