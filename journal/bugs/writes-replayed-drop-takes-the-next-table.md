# On a REST catalog without idempotency keys, a gateway that replays several answered requests of a `DROP` hides or drops the next table or view of that name
Kind: loss. State: open.

**Found by** the harsh check, with seed 47002.

**Showed.** A view was dropped while the gateway repeated requests up to 20 s later. A new view of its name was made 4 s afterwards and read once. Then it could not be found for half a minute, until a sweep put it back.
A replay that comes after that sweep leaves it in a private namespace. If the request that drops it there is replayed too, it is gone.

**Cause.** A `DROP` [creates a private namespace, renames into it, drops the table there, and drops the namespace](writes/writes-04-verdicts-by-guess.md). That stops any one late request. But a copy of the first brings the
namespace back, and a copy of the rename then takes whatever has the name. The check does not record the copies, so that is inferred from the gateway's fault and the sweep's log. The test does it by hand.

**Fix.** None is possible without a trace that stays for good. Once the name is in use again, the catalog is as it was before the `DROP` but for a UUID, and neither a rename nor a drop can name one. So whatever requests
made the first drop make a second. A placeholder in the private namespace would stop them while it stays, and other engines would list one for every table that was ever dropped. A plain `DELETE`, as other engines send, needs only one copy to do the same harm.

**With idempotency keys.** Fixed, for the lifetime of the [keys](../idempotency-keys.md): no copy of an answered request is carried out. Without keys a late copy has the bytes of a new request, so no server can refuse it, whichever engine has sent it. [A placeholder for ten minutes](../idempotency-keys.md#without-keys) was weighed, and not built.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, turn off retries of `POST` and `DELETE` in gateways.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_replayed_drop_leaves_the_next_table_of_its_name_alone`. With keys:
`tests/faults/test_idempotency_keys.py::test_so_does_a_replay_of_every_request_of_a_drop`
