# On a REST catalog without idempotency keys, a late comment on a view's column brings back an older definition for other engines, if one of them replaces the view twice before it can be stopped
Kind: outcome. State: open.

**Found by** a review of [the fix for late comments](security/security-late-comment-restores-a-view.md).

**Showed.** The comment's request arrives after several replacements. The server makes the first of them current. Holdfast reads the last, and other engines the first (W2).

**Cause.** The request chooses its version by the id that it expects, and the first replacement has taken that id.

**Fix.** In part, on servers built on Iceberg's Java library. The comment [stops its own request](../late-requests.md#views-have-a-condition-after-all) before it ends with `COMMIT_UNKNOWN`. If that does not get through either,
any replacement by Holdfast stops it, and so does any other engine's once the view has been changed nine times. What remains is a request that arrives within the 30 s for which the comment waits, a young view whose
catalog took neither request, and other servers. No update fails because an id is taken, and the only other choice, the last version added, would bring back a still older text.

**With idempotency keys.** Fixed, for the lifetime of the [keys](../idempotency-keys.md). Without keys a late copy has the bytes of a new request, so no server can refuse it, whichever engine has sent it.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, after a comment has ended with `COMMIT_UNKNOWN`, run it again. That shuts out the first request.

**Test.** `tests/known_issues/test_rest_protocol.py::test_nor_does_a_late_comment`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_change_of_a_view_stops_its_request_before_it_ends_unknown`. With keys:
`tests/faults/test_idempotency_keys.py::test_an_unanswered_change_of_a_view_is_complete_and_undoes_none_of_another_engine`
