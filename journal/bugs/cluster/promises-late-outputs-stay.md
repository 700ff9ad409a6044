# An output that is saved after its query has ended can stay in the store for minutes
Kind: promise. State: fixed.

**Showed.** After 13 minutes of the independent check (seed 91022), four saved outputs of two ended queries were still in the store, three
minutes after the last fault. They are promised to go seconds after the end. It costs only space.

**Cause.** The collector remembers the folders below `outputs/` that it has emptied, and looks into only 32 of them again in each pass.
SeaweedFS goes on listing emptied folders, so there are thousands, and a save that lands late waits for its folder's turn.

**Fix.** Every `--sweep-seconds`, one more duty lists `outputs/` without a delimiter, which shows no empty folders, and sweeps those that it
finds.

**Cost.** That listing, which includes the saved outputs of live queries.

**Test.** `tests/faults/test_collector.py::test_a_late_output_goes_though_the_store_lists_many_empty_folders`
