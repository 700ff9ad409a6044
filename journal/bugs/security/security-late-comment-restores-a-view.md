# A late comment on a view's column undid a replacement, and ran the old text as the new owner
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** Through REST, a masked user's `COMMENT ON COLUMN` arrived after an admin's `CREATE OR REPLACE VIEW`. The view then had the user's text and the admin as its owner.

**Cause.** A column's comment is part of a view's version, so the request repeats the SQL. The owner is a property beside the versions, and REST has no requirement on a view's version.

**Fix.** The request makes its version current by the id that it expects, and not as the last one added. If a replacement has come first, that has the id and stays current.
After several, the server goes back to the first of them. The comment's version then shows that it missed its id, and Holdfast reads the last. The version also names its owner, and a view whose owner differs is refused.

Sending the owner along would still have lost the replacement. Keeping the comment in a property is safe, but Trino would not show it.
Other engines still read the first of several replacements that a late comment has overtaken. Only Apache's server was tried with late requests.

**Cost.** If another engine changes the owner of a view whose last change was such a comment, the view must be created again.

**Test.** `tests/test_rules_under_faults.py::test_a_late_comment_brings_back_no_earlier_text_of_a_view`
