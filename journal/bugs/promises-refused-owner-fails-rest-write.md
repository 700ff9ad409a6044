# A write to a REST catalog failed for good if the store refused its owner alone
Kind: promise. State: fixed.

**Showed.** With a stale key on one coordinator, eight sound writes ended with a final `PERMISSION_DENIED`. No row was wrong.

**Found by** the recorded check.

**Cause.** The 403 for a manifest was taken for the table's refusal, so the write was never [handed over](promises-21-cut-off-owner-keeps-commit.md).

**Fix.** A denial of a table's files, or of a look at the catalog, counts as an outage until every other coordinator has tried the commit,
and for as long as the store refuses the coordinator its marker too. A catalog's own refusal of the change is believed as before. A
warehouse needed nothing, since a refused read of its log was never final.

**Cost.** A write that is really denied in that way fails about 4 s later for each other coordinator, and a minute later if none takes it.

**Test.** `tests/faults/test_handovers.py::test_a_denial_ends_a_commit_only_when_every_coordinator_has_had_it`
