# `ON a.tenant = b.tenant AND a.id IS NOT DISTINCT FROM b.id` tried every pair of a tenant's rows
Kind: hang. State: fixed.

**Found by** a comparison of `30fea0d4` with DuckDB.

**Showed.** A million rows gave no answer in 40 s. Every kind of join and correlation was planned so, and so was `x = y OR x IS NULL AND y IS NULL`.

**Cause.** A hash join has one meaning of NULL, and DataFusion hashes a null-safe key only if there is no `=`.

**Fix.** `optimize/null_safe_keys.rs` spells such a key as two plain ones: whether it is NULL, and its value with a filler for NULL. It runs after the
joins are ordered, which would otherwise move the condition back to a filter. The other way is to hash all keys with NULLs equal and check each `=` again.
That pairs all the NULLs of an `=` key, so `a.sparse = b.sparse AND a.flag IS NOT DISTINCT FROM b.flag` would become the join that does not end.

An operand that may fail, such as a cast from text or a sum of integers, stays in the filter. As a key it would fail for rows that have no partner, where Trino answers.

**Test.** `tests/test_join_keys.py::test_null_safe_keys_are_hashed_beside_others`
