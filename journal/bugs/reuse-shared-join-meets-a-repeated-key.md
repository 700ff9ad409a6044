# A query that makes shared partial results can pass its time limit, if other viewers' rows meet one much repeated key of a joined table
Kind: promise. State: open.

**Showed.** A table of 40,000 rows had one key 20,000 times, and only other viewers' 670,000 rows had that key. A join that takes under a second on the viewer's own rows passed its limit of 8 s.
No answer is wrong. Further tries become rare, and the other queries keep to their own rows.

**Cause.** `multiplies_rows` in `late_filter.rs` goes by the mean number of rows for a key. No statistic gives the greatest.

**Fix.** None yet. To aggregate before the join is sure, but [makes too many groups](../reuse-beneath-filters.md#sharing-among-viewers). Any limit on CPU time keeps a query to its own rows.

**Test.** `tests/known_issues/test_reuse.py::test_one_repeated_key_does_not_multiply_another_viewers_rows`
