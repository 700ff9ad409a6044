# `QUALIFY` beside `unnest` lost elements
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A window in `QUALIFY` counted elements, and the same one in the list counted rows. `unnest(a) IN (SELECT ...)` failed with an
internal name.

**Cause.** The list was unnested between the two sets of windows, and after all subqueries.

**Fix.** All windows, also those of `ORDER BY`, come before `unnest`, and a subquery after it unless an array or a window needs it. A window
[over the elements](sql-window-over-elements.md) comes after it.

**Test.** `tests/sql/extensions.sql`
