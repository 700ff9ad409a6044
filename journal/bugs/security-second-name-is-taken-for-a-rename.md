# A table under two names at once was taken for a renamed one, which locked restricted readers out
Kind: promise. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** A folder was also a Glue table with its columns in another order. Masked readers got `PERMISSION_DENIED`, though nothing had changed.

**Cause.** Both names have one id, so each was the other's former name, and their columns were compared as if altered.

**Fix.** When a table is first seen under a name, its other names are looked up. Those that it still has are second names: their rules count as for any [table with several names](security-second-names.md), and their columns are kept apart.

**Test.** `tests/test_two_present_names.py`
