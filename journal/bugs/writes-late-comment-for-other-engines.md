# A late comment on a view's column brings back an older definition for other engines, if one of them has replaced the view twice meanwhile
Kind: outcome. State: open.

**Found by** a review of [the fix for late comments](security-late-comment-restores-a-view.md).

**Showed.** The comment's request arrives after several replacements. The server makes the first of them current. Holdfast reads the last, and other engines the first (W2).

**Cause.** The request chooses its version by the id that it expects, and the first replacement has taken that id.

**Fix.** In part. If any of the replacements was Holdfast's, Apache's server now [refuses the request](../late-requests.md#views-have-a-condition-after-all). That rests on a version which
other engines do not add. No update fails because an id is taken, and the only other choice, the last version added, would bring back a still older text.

**Workaround.** After a comment has ended with `COMMIT_UNKNOWN`, run it again. That shuts out the first request.

**Test.** `tests/known_issues/test_rest_protocol.py::test_nor_does_a_late_comment`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_late_change_of_a_view_undoes_no_newer_one`
