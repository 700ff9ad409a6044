# A query that made shared partial results could pass its time limit, if other viewers' rows met one much repeated key of a joined table
Kind: promise. State: fixed.

**Showed.** A table of 40,000 rows had one key 20,000 times, and only other viewers' 670,000 rows had that key. A join that takes under a second on the viewer's own rows passed its limit of 8 s.
No answer was wrong.

**Cause.** `multiplies_rows` in `late_filter.rs` goes by the mean number of rows for a key. No statistic gives the greatest.

**Fix.** A task has the joined table in memory, so it decides. Beneath a join the scan now keeps its viewer's filter, which is left out of the entries' key. A task lifts that filter and makes entries only if no
key of its hash tables has over 16 rows (`exec/reuse/mod.rs`). Otherwise it reads its own viewer's rows and keeps nothing. So does any plan in which the join turns out not to be reusable.

| option | why not |
|---|---|
| Aggregate before the join | It [makes too many groups](../../reuse-beneath-filters.md#sharing-among-viewers). |
| Bound the greatest by rows less distinct keys | The count of distinct keys is a guess, and in Iceberg can be six times too low. |
| Share no join | Many dashboards group by a column of a lookup table. |

**Cost.** A join whose keys our own hash table does not take is no longer shared among viewers.

**Test.** `tests/test_reuse_for_viewers.py::test_one_repeated_key_does_not_multiply_another_viewers_rows`
