# Through REST, a `DROP SCHEMA ... CASCADE` within ten minutes of a `COMMIT_UNKNOWN` in that schema can stop half way
Kind: promise. State: open.

**Found by** an independent test of [the guard against late requests](../late-requests.md).

**Showed.** It dropped some tables and ended with `COMMIT_UNKNOWN`, where the manual promises a plain refusal. In one run, a cascade with two such tables and another
held-back statement waited for each other until one failed.

**Cause.** Each step of a cascade is checked by itself, and takes the guard's lock anew.

**Fix.** Not tried. All steps could be checked before the first.

**Workaround.** Send it again after the ten minutes.

**Test.** `tests/known_issues/test_held_back_cascades.py`, for the first.
