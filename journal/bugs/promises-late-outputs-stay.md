# An output that is saved after its query has ended can stay in the store for minutes
Kind: promise. State: open.

**Showed.** After 13 minutes of the independent check (seed 91022), four saved outputs of two ended queries were still in the store,
three minutes after the last fault. They are promised to go seconds after the end. It costs only space.

**Cause.** The collector remembers the folders below `outputs/` that it has emptied, and looks into only 32 of them again in each pass.
SeaweedFS goes on listing emptied folders, so there are thousands, and a save that lands late waits for its folder's turn.

**Fix.** Not tried yet. List `outputs/` without a delimiter in each full sweep, which shows no empty folders.

**Test.** `tests/known_issues/test_promises.py::test_a_late_output_goes_within_seconds_though_the_store_lists_many_empty_folders`
