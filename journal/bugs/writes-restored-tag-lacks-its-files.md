# Through REST, a tag that another engine makes during an expiry's commit loses its files if a second expiry runs at that moment
Kind: loss. State: open.

**Found by** an independent test of [restored tags](writes-expiry-removes-a-new-tag.md).

**Showed.** The tag came back without its manifest, and the first expiry ended with `COMMIT_UNKNOWN`.

**Cause.** Until the first expiry has given the tag back, nothing tells the second that those files are needed.

**Fix.** Not tried.

**Workaround.** Run one expiry of a table at a time.

**Test.** `tests/known_issues/test_overtaken_by_expiry.py`
