# A swap of names hid an importing table from a `DROP`, which deleted its files
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** `u` became `u_old` and `u_new` became `u` while the tables were being checked.

**Cause.** A name that had been checked was not loaded again.

**Fix.** A table that is gone, or is seen under a second name, has every name loaded again, up to twice. Only a table that takes a checked name during each pass can still hide.

**Test.** `tests/test_shared_files.py::test_an_importer_is_found_though_it_takes_a_name_that_has_been_checked`
