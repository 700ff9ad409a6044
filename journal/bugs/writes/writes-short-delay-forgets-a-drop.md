# With a short deletion delay, nobody undoes what a late request of a `DROP` does
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion delay](../../delayed-deletion.md), which ran the tests of late requests with `--deletion-delay-seconds 0`.

**Showed.** What a late request had made under a private name stayed in the catalog for good. So would a table that a late rename had hidden.

**Cause.** A `DROP`'s note was removed once its files were due. Only that note brings the collector back to the statement's private names.

**Fix.** The note stays for an hour, or a quarter of the retention, however short the delay is.

**Test.** `tests/faults/test_rest_commits.py::test_any_one_request_may_be_lost_repeated_or_late`; `tests/faults/test_rest_commits.py::test_the_first_request_of_every_step_may_be_late`
