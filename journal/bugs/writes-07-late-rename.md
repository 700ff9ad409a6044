# On a REST catalog without idempotency keys, a `RENAME` or `DROP` that arrives late or twice can move the next table of that name
Kind: outcome. State: open.

**Found by** an outside check of `6e38e5b`.

**Showed.** A request is held up, a second one finishes the statement, the name is used again, and the first arrives. That struck with `DROP`, `CREATE` and `RENAME`.

**Cause.** A rename has two conditions: that its source exists, and that its destination is free. The request for the old table and one for the new
are the same bytes, so no server can refuse the one and take the other. Only `Idempotency-Key` tells them apart, and that is optional.

**First attempt.** `DROP` and `CREATE` are mended by [the new protocol](writes/writes-04-verdicts-by-guess.md), in which one end of each rename is a private name that can be taken away. Both ends of a
`RENAME` are the user's. Going through a private name would leave the table with neither name in between, and waiting for a request that may be lost
would hang the statement. A lock would hold back only our own next statement, and would have to do so for ever. A sweep cannot undo the move, which
looks just like another engine's rename. So the late request stays, and destroys no row. What could be done is done: a `RENAME` that is answered and has moved another
table moves that back. And it first signs its table with a property, so that of two equal renames one is `complete`, and so that after a lost answer
a later rename of Holdfast's shows that it was made. Another engine's leaves no such trace. A test that holds up a
statement's first request now catches the signature, and so passes with this bug still there.

A `DROP` purges no stranger, but its rename has no condition on the source either. One that meets another table moves that for a moment, and puts it back as `NAME_` and eight digits if the name has been taken
again. Without the right to create a namespace its destination cannot be taken away, so a late one hides the next table of its name until a sweep.
A gateway's replay of one that was denied does the same once the right is granted, and keys do not stop it, as a catalog records no denial. The simulator's `writes` check does not excuse that,
and reports it as "is Failed, but has moved another relation": seen in one seed, 7100094 with `--writes` on `d1b03da2`.

**Cost.** One more commit for a `RENAME`, and the property `holdfast.renamed-by`.

**Fix.** In part. The second request was ours. A rename is now logged first and [sent once](../rest-commit.md), and ends with `COMMIT_UNKNOWN` if it never shows. For ten minutes the cluster then
[refuses what that request could undo](../late-requests.md#renames-and-schemas). What remains is a request that is later still, another engine's or cluster's use of the name, a gateway's replay of a request that was
answered, and a `DROP` that moves another table for a moment. To guard against the replay would mean refusing dbt's second rename after every first one.

An independent test showed that the guard also ends if another engine makes the same rename, which passes for the lost request.

**With idempotency keys.** Fixed for a copy that arrives within the lifetime of its [key](../idempotency-keys.md): the request is repeated until it is answered, and every later copy gets that answer. Without keys a late copy has the bytes of a new request, so no server can refuse it, whichever engine has sent it. On any server, a request's first copy moves another table if that takes the name between the look and the request, as no rename can name a UUID.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, turn off retries of `POST` in gateways. After `COMMIT_UNKNOWN`, let no other engine reuse the name while the request may still arrive.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_late_rename_leaves_the_next_table_of_its_name_alone`, and the next there. For what is fixed:
`tests/faults/test_late_requests.py::test_no_table_gets_a_name_from_which_a_late_rename_would_take_it`, and the next two there. With keys:
`tests/faults/test_idempotency_keys.py::test_an_unanswered_rename_is_complete_and_its_late_copy_moves_nothing` and
`tests/faults/test_idempotency_keys.py::test_a_replayed_rename_leaves_the_next_table_of_its_name_alone`
