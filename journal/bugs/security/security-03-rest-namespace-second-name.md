# With `?namespace=N`, `lake.N.t` escaped the rules on `lake.default.t`
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A denied table and a hidden column were read, and a read-only table was dropped.

**Cause.** The namespace answered to its own name as well as to `default`.

**Fix.** It is only `default`. Another engine's view that was made in `N` still finds its tables by their bare names. Sibling: the private names of commits
would be second names too, so SQL cannot reach them.

**Cost.** A query that says `N.t` must say `default.t`.

**Test.** `tests/test_snapshots.py::test_the_namespace_in_a_catalogs_url_is_the_default_schema_and_the_only_one`
