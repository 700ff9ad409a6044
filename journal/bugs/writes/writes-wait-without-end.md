# A write with a request that is unaccounted for waits without end while its catalog takes no change
Kind: hang. State: fixed.

**Found by** a review of the documents.

**Showed.** It stays `committing`, and cannot be cancelled, for as long as a REST catalog [fails at the fence too](writes-11-rest-keeps-failing.md), a gateway answers [a bare 401, 419 or 429](writes-gateways-refusal.md), or
a warehouse [may only be read](writes-read-only-warehouse.md) after [its owner was lost in mid-try](promises-denied-write-left-in-doubt.md). It ends once the catalog takes a change.

**Cause.** The request may yet arrive, and only a change in the catalog shuts it out.

**First attempt.** None keeps both promises. Failing the write lost data when the request came late. Ending it with `COMMIT_UNKNOWN` after some time would give that to every write that meets a long outage.

**Fix.** The scheduler ends a commit that has had no verdict for `--stall-seconds` with `COMMIT_UNKNOWN`, and keeps its files. See [the redesign](../../rest-commit.md).

**Test.** `tests/faults/test_unknown_commits.py::test_a_write_ends_though_a_gateway_keeps_putting_it_off`
