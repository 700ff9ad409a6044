# On a REST catalog without idempotency keys, a `RENAME` that a gateway repeats can be reported as failed, if another engine at once undoes it and takes the new name
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** A gateway sends a rename twice, and passes on the refusal of the second copy. Another engine renames the table back before Holdfast looks. Holdfast sends the rename again,
and so undoes the other engine's (W2). The other [requests without a condition](../../docs/writes-through-rest.md#where-rest-allows-less) follow the same rule.

**Cause.** The catalog's own refusal counts as proof that such a request was not carried out, unless its change can be seen.

**Fix.** In part. A request that is refused as a second copy would be, with "not found" or "already exists", is never sent again. Unless a look bears the refusal out, the statement ends with `COMMIT_UNKNOWN`.
It is still told as failed if another engine has both undone it and taken its name, or filled its schema. That looks exactly like an ordinary lost race, for which W4 promises `ALREADY_EXISTS`.
Nor does anything show a first copy if the second is denied or throttled, and the change is undone before the look.

**With idempotency keys.** Fixed: the second copy gets the first one's answer ([keys](../idempotency-keys.md)). Without them the catalog and the answer are the same as after an ordinary lost race.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, turn off retries of `POST` and `DELETE` in gateways in front of the catalog.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_repeated_rename_is_not_told_as_failed_though_others_have_made_its_refusal_true`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_rename_whose_second_copy_is_refused_is_neither_made_again_nor_told_as_failed`, and the next there. With keys:
`tests/faults/test_idempotency_keys.py::test_a_rename_that_a_gateway_repeats_and_others_undo_is_neither_failed_nor_made_again`
