# A table under two names at once was taken for a renamed one, which locked restricted readers out
Kind: promise. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** A folder was also a Glue table with its columns in another order. Masked readers got `PERMISSION_DENIED`, though nothing had changed.

**Cause.** Both names have one id, so each was the other's former name, and their columns were compared as if altered.

**Fix.** A table's other names are looked up until their catalog has answered. Those that it still has are second names: their rules count as for any [table with several names](security-second-names.md), and their columns share only their former names.

**Test.** `tests/test_two_present_names.py`; `tests/test_bindings.py`
