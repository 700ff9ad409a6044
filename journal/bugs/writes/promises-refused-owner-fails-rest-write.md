# A write failed for good if the store refused its owner alone, or only once
Kind: promise. State: fixed.

**Showed.** With a stale key on one coordinator, eight sound writes ended with a final `PERMISSION_DENIED`. So did
one to a warehouse, for a single 403. No row was wrong.

**Found by** the recorded check, and a tester of the core.

**Cause.** The 403 for a manifest was taken for the table's refusal, so the write was never [handed over](promises-21-cut-off-owner-keeps-commit.md).

**Fix.** A denial of a table's files, or of a look at the catalog, counts as an outage until every other coordinator has tried the commit
and the last has tried twice, and for as long as the store refuses the coordinator its marker too. A REST catalog's own refusal of the
change is believed as before. A warehouse [asks only twice](promises-denied-write-left-in-doubt.md).

**Cost.** A write that is really denied in that way fails about 4 s later for each other coordinator, and a minute later if none takes it.
If the next owner claims it too late to know that nothing was sent, and may not write either, it waits until it may.

**Test.** `tests/faults/test_handovers.py::test_a_denial_ends_a_commit_only_when_every_coordinator_has_had_it`,
`tests/faults/test_handovers.py::test_one_denial_of_a_warehouses_file_fails_no_write`
