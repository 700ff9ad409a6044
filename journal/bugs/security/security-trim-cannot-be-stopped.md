# `trim` of a long text by many characters could not be stopped
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** Two literals of a million characters kept a planning thread for hours. Cancelled queries kept a worker's memory, so that others failed.

**Cause.** It searched the characters once for each one of the text, and neither allocated nor checked for a cancel.

**Fix.** It checks at each character.

**Test.** `tests/test_runaways.py::test_a_cancel_frees_the_cores`, with "one trim"
