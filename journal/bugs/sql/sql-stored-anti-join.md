# A stored view's `t ANTI JOIN u USING (k)` became an inner join
Kind: wrong. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** A view that `6e38e5b` had made gave the rows that it was to leave out, once [the word had become an alias](sql-14-alias-semi.md).

**Cause.** A view is its text, and nothing in it says which build made it.

**Fix.** A new view is stored with `LEFT` or `AS` before the word, so every build reads it alike. A text without them is bound both ways. If only
one reading fits the tables and the view's stored columns, that is its meaning. If both do, the view is refused, with what to write.

**Cost.** Such a view must be made again. `information_schema.views` has its text.

**Test.** `tests/test_writes.py::test_an_earlier_builds_view_with_anti_keeps_its_meaning_or_is_refused`
