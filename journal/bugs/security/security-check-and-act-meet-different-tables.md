# A statement that met a rename was checked against one table and acted on another
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** While a denied table was renamed to an allowed name, a user's `DROP`, `TRUNCATE` or `INSERT` was made on it, in about a third of the tries. Time travel read its rows.
So it did without a race if the table's latest snapshot was damaged.

**Cause.** The former names came from a second look at the name. For a damaged table they were those of whichever table was last seen under it.

**Fix.** A pin tells which table it has found, even if that is damaged, and an intent which tables it changes. Former names are read by those ids, and a write's rights are checked again once it is planned.

The first version no longer bound a table that was read by time travel, so one that another engine had rebuilt shed its inherited rule there.

**Test.** `tests/test_races_and_rules.py`; `tests/test_bindings.py`
