# Three everyday rebuilds locked restricted readers out
Kind: promise. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** `PERMISSION_DENIED` after a view with an array became a table, after `CREATE OR REPLACE` gave a filtered column another scale, and after a column was dropped beneath a view with a `*` and an `UNNEST`.

**Cause.** An array's element had two names. A replaced column got a new id, like one that is dropped and added. And any `*` was taken to feed any list of aliases.

**Fix.** Elements, keys and values have Iceberg's names in every format. A column that a replacement has written is its earlier self. Only a `*` whose own columns are relabelled counts.

The first version took any column of that replacement for its namesake, also one that had been renamed since, and so showed hidden rows. It must have been written under that name, have no former names and no fields, and not be rolled back.

**Test.** `tests/test_sound_rebuilds.py::test_the_reader_still_reads`; `tests/test_bindings.py`
