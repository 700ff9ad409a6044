# A query's time and end left out the seconds in which no coordinator ran
Kind: promise. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** A query of 8.8 s showed 2.5 s, and the history had an `INSERT` end before its commit.

**Cause.** `elapsed_ms` was counted on the ledger's clock, which stands still without a coordinator.

**Fix.** The ending also records by how much the wall clocks say that it took longer. That is added wherever the time is shown, and limits and expiry still go by the ledger's clock. A difference of a day or more is taken for a wrong clock, and left out. A smaller error of the last owner's clock shows in the time. The store's clock would avoid that, at the price of a request for each query.

**Test.** `tests/test_console_editor.py::test_the_time_shown_includes_an_outage_of_every_coordinator`
