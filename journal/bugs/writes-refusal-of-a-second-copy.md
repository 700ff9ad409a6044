# On a REST catalog, a `RENAME` that a gateway repeats can be made twice, or reported as failed, if another engine then changes the name
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** A gateway sends a rename twice, and passes on the refusal of the second copy. Another engine renames the table back before Holdfast looks. Holdfast sends the rename again,
and so undoes the other engine's (W2). The other [requests without a condition](../../docs/writes.md#where-rest-allows-less) follow the same rule.

**Cause.** The catalog's own refusal counts as proof that such a request was not carried out, unless its change can be seen.

**Fix.** Not tried. A commit of rows believes no refusal by itself. The same rule here would end every refused rename with `COMMIT_UNKNOWN`.

**Workaround.** Turn off retries of `POST` and `DELETE` in gateways in front of the catalog.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_rename_whose_second_copy_is_refused_is_neither_made_again_nor_told_as_failed`
