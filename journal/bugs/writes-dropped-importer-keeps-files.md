# With vended credentials, a table that was dropped within the hour keeps the files that it had imported from being erased
Kind: promise. State: open.

**Found by** an independent test of [the deletion delay](../delayed-deletion.md).

**Showed.** `u` imports a file of `t`, and is dropped. `t` is truncated, and its expiry with `0s` is `complete`. The file stays, also after the delay.

**Cause.** It takes `vended-credentials=true`, under which a dropped table waits in a private namespace. The gate counts a hidden table, since a query may still read it or another cluster may put it back.
Its own deletion later passes over files outside its folder.

**Fix.** Not made. To pass over hidden tables would [lose files](writes-hidden-table-comes-back.md) more often, and to wait for them would stop expiries for the hour. The coordinator could tell those of its own
ended `DROP`s by their verdicts, once no query reads them.

**Workaround.** Expire only after the importer's delay, or run `remove_orphan_files` then.

**Test.** `tests/known_issues/test_files.py::test_with_vended_credentials_a_dropped_importer_keeps_no_file_from_being_erased`
