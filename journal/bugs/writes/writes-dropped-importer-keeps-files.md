# With vended credentials, a table that was dropped within the hour keeps the files that it had imported from being erased
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion delay](../../delayed-deletion.md).

**Showed.** `u` imports a file of `t`, and is dropped. `t` is truncated, and its expiry with `0s` is `complete`. The file stays, also after the delay.

**Cause.** It takes `vended-credentials=true`, under which a dropped table waits in a private namespace. The gate counts a hidden table, since a query may still read it or another cluster may put it back.
Its own deletion later passes over files outside its folder.

**Fix.** A hidden table that has only imported the files does not count once a `DROP` of this cluster, which names its UUID and has made its private name, is `complete`, and no query reads it.
The ledger keeps that verdict for as long as the table waits. Other hidden tables count as before, since they [may come back](../writes-hidden-table-comes-back.md).

**Test.** `tests/test_delayed_deletion.py::test_with_vended_credentials_a_dropped_importer_keeps_no_file_from_being_erased`
