# An `UNLOAD` to a folder that cannot be made was tried again and again
Kind: hang. State: fixed.

**Found by** an independent test of [`UNLOAD`](../../unload.md).

**Showed.** A place below a link that leads nowhere, or with a name of over 255 bytes, gave no answer in two minutes.

**Cause.** The disk's error counted as an outage of the store. The check for a file in the way followed links, and did not look at lengths.

**Fix.** Both are refused when the statement is planned.

**Test.** `tests/test_unload.py::test_a_folder_that_cannot_be_made_is_no_outage_to_wait_for`
