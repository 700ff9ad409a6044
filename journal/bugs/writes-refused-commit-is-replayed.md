# On a REST catalog, an `INSERT` that was refused can still take effect if a gateway resends its commit later
Kind: outcome. State: open.

**Found by** a review of [its sibling](writes-receipt-is-erased.md).

**Showed.** The catalog itself refuses each request, because Holdfast lacks the right, or the table has another name or other columns. The write fails. Somebody then grants the right, or undoes the change,
before any other commit to the table. A gateway that has kept a copy of the answered request sends it again, and the catalog accepts it. The write's files may have been collected by then.

**Cause.** A write makes its requests impossible before it fails only if one of them went unanswered.

**Fix.** To do so after every refusal takes an empty snapshot, which a writer without the right cannot add. Every plain denial would then end with `COMMIT_UNKNOWN`.

**Workaround.** Turn off retries of `POST` in gateways in front of the catalog.

**Test.** `tests/known_issues/test_writes.py::test_a_refused_commit_that_a_gateway_replays_has_no_effect`
