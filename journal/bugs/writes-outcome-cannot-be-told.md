# A write ends with `COMMIT_UNKNOWN` if its catalog cannot tell what became of it
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** It ends with `COMMIT_UNKNOWN` behind a gateway that turns every change away with a bare 401 or 403, [through REST](writes/writes-gateways-refusal.md) or [before a warehouse](writes/writes-gateway-before-a-warehouse.md);
if [no coordinator has its warehouse](writes/writes-another-warehouse-of-one-name.md); and if its answer is lost and its table has moved out of sight, or [is registered twice](writes/writes-registered-copy.md).
An `INSERT` whose answer is lost and whose table is then dropped was `complete`, even if its commit never arrived. No file is deleted that a table may have.

**Cause.** A request is unaccounted for, and either no request can shut it out or no table is left to look at.

**First attempt.** Tried: taking such a refusal or absence for a failure, which lost data, as those entries show. What Holdfast sees is the same whether the request landed, will land or is lost.
So it can only guess, wait for ever, or say so.

**Fix.** In part. The guess is gone: such an `INSERT` ends with `COMMIT_UNKNOWN` too. That is then the true answer, and [a limit of the protocol](../../docs/writes-through-rest.md#limits-of-the-protocol). See [the redesign](../rest-commit.md).
It still breaks W2, as the state is `failed` though the change may be made. Without idempotency keys it is enough that a coordinator is lost as it sends a `RENAME`, and a
`DROP SCHEMA CASCADE` can stop half done. To go on looking afterwards
would change a final state, and would find nothing where the request was lost or the table is gone. A statement whose log shows that it never asked for its change now fails with
`CATALOG_UNAVAILABLE`, though it was taken over or lost the answer to an earlier step.

A write whose table is dropped just as its commit is sent fails with `COMMIT_CONFLICT` again, if the metadata file on which it was built is still there, and the newest in its folder. This does not help while a request is
unanswered, since a table that has left the catalog can be registered again before that arrives.

Where Holdfast signs in, a gateway that lets no commit through now meets [a probe](../idempotency-keys.md#without-keys) first, and the write fails with `PERMISSION_DENIED`.

**With idempotency keys.** A lost request or answer no longer leads here, also if the owner dies, or if an `INSERT`'s table is dropped before its owner has [asked again](../idempotency-keys.md). What is left takes a catalog that gives no answer to the key for `--stall-seconds` or half of its lifetime, or rivals that take the table away as well. A made commit and a lost one then look alike to any client.

**Precaution.** After `COMMIT_UNKNOWN`, look at the table before you send the statement again.

**Workaround.** Look at the table before you send the statement again. Each snapshot has its query's id as `holdfast.query-id`.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_write_that_a_gateway_turns_away_has_a_certain_outcome`, and the next there. For what is fixed:
`tests/faults/test_rest_commits.py::test_after_a_lost_answer_and_another_statement` and
`tests/faults/test_late_requests.py::test_an_insert_conflicts_with_a_drop_if_the_tables_last_metadata_lacks_it`. With keys:
`tests/faults/test_idempotency_keys.py::test_an_unanswered_insert_whose_table_is_dropped_has_a_certain_outcome`
