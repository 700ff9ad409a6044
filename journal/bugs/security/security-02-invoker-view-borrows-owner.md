# An invoker's view beneath an admin's view ran as the admin
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A user replaced a table beneath an admin's view by a `SECURITY INVOKER` view, and read hidden columns and the names of
denied tables.

**Cause.** The invoker was taken to be the reader of the enclosing view.

**Fix.** Such a view has only what both the enclosing view's owner and the query's user have. The user's rights alone would not
do: an admin who read somebody's view would lend it theirs. Listings within it go by the same rights.

**Cost.** An owner's view over an invoker's view now works only for those who may read the latter's tables.

**Test.** `tests/test_barrier.py::test_an_invokers_view_borrows_nothing_from_the_view_above_it`
