# On a REST catalog without idempotency keys, a `CREATE OR REPLACE VIEW`, `CREATE SCHEMA` or `DROP SCHEMA` that arrives late or twice can undo a later statement
Kind: outcome. State: open.

**Found by** an outside check of `6e38e5b`.

**Showed.** A late request undoes newer versions of a view, brings a dropped schema back, or drops a new and empty one. No row is at stake, unless
[the server drops a schema that is not empty](writes-15-seaweedfs-renames-race.md).

**Cause.** A view's only condition is its UUID. A namespace has no condition, no rename, and nothing in which a drop could leave a receipt, so a
drop that races another engine's cannot be told from one that a gateway repeated, and both may be `complete`. For the same reason a drop that a gateway repeats may say `SCHEMA_NOT_FOUND` though it was made, if it has a rival or may create no namespace.

**First attempt.** None is whole. A lost request cannot be told from a slow one, so a statement could only wait for ever. Giving a view a new UUID takes a drop and a
create, between which it is missing. A version could be added first and chosen by its id afterwards, but a late choice fails only once that version has
expired, so each replacement would have to erase the view's history, and other engines' would not. A late `DROP SCHEMA` can be held off by keeping
[a private view](writes/writes-seaweedfs-late-drop-of-a-schema.md) in each later schema of that name. But that covers only the schemas that Holdfast has touched, leaves a gap
after their creation, and keeps other engines from ever dropping them, so it is done only where rows are at stake. `CREATE SCHEMA` no longer takes another engine's schema for its own, and where the catalog keeps refusing one of these
with a request unaccounted for, it ends with `COMMIT_UNKNOWN`.

**Fix.** In part. Each is logged first and [sent once](../rest-commit.md). On servers built on Iceberg's Java library a view's request [has a condition](../late-requests.md#views-have-a-condition-after-all), so a late or replayed one
undoes no replacement by Holdfast, and a statement that does not succeed stops its request before it ends. After `COMMIT_UNKNOWN` for a schema, for the comment on a whole view, or for a view on SeaweedFS, the cluster refuses for
ten minutes what the request could undo. What remains:

- Another engine's replacement of a view that has been changed fewer than nine times, if the catalog did not get the request that stops ours.
- A view on a server that lacks the Java library's checks.
- A request for a schema or for the comment on a whole view that is later still, or that a gateway replays after it was answered. [A condition for that comment](../late-requests.md#comments-on-a-whole-view) would put the view's query at stake.

**With idempotency keys.** Fixed, for the lifetime of the [keys](../idempotency-keys.md). Without keys a late copy has the bytes of a new request, so no server can refuse it, whichever engine has sent it.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, turn off retries of `POST` and `DELETE` in gateways. After `COMMIT_UNKNOWN`, check the view or schema again later.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_late_request_for_a_schema_undoes_no_later_statement`,
`tests/known_issues/test_rest_protocol.py::test_a_late_replacement_of_a_view_undoes_none_of_another_engine` and
`tests/known_issues/test_rest_protocol.py::test_a_replayed_comment_on_a_whole_view_undoes_no_newer_one`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_late_change_of_a_view_undoes_no_newer_one`, the next seven there, and
`tests/faults/test_late_requests.py::test_a_late_request_for_a_schema_has_nothing_to_undo`. With keys:
`tests/faults/test_idempotency_keys.py::test_an_unanswered_request_for_a_schema_is_complete_and_undoes_no_later_statement` and
`tests/faults/test_idempotency_keys.py::test_a_replayed_comment_on_a_whole_view_undoes_no_newer_one`
