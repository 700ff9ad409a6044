# On a REST catalog, an `INSERT` that was denied can still take effect if the right is granted and a gateway then resends its commit
Kind: outcome. State: open.

**Found by** a review of [its sibling](writes/writes-receipt-is-erased.md).

**Showed.** The catalog itself refuses each request, because Holdfast lacks the right, or the table has another name or other columns. The write fails. Somebody then grants the right, or undoes the change,
before any other commit to the table. A gateway that has kept a copy of the answered request sends it again, and the catalog accepts it. The write's files may have been collected by then.

**Cause.** A write makes its requests impossible before it fails only if one of them went unanswered.

**Fix.** In part. A write now [stops its requests after every refusal](../late-requests.md), and so do `CREATE` and `DROP`. Where the catalog denies that too, the write keeps its files and manifests until `main`
has moved, so a replay no longer damages the table. After a day they are left for `remove_orphan_files`. The replay still takes effect once the right is granted. A writer that may change nothing cannot break
a request's condition, so the only other ending is `COMMIT_UNKNOWN` for every plain denial.

Where Holdfast signs in, a coordinator's first commit to a table now begins with [a probe](../idempotency-keys.md#without-keys), so a writer without the right sends nothing that can succeed. What is left takes a gateway that
replays answered requests, and a right that is taken away within ten minutes of that coordinator's last commit to the table, or between the probe and the commit. Or it takes a catalog that denies writes though nobody signs in, or a denied `CREATE`, `DROP` or `RENAME`.
Idempotency keys do not help, as a catalog records no denial. Every engine's denied request can be replayed so.

**Cost.** A write that fails after a refused request adds a snapshot without rows. A probe is one more request.

[A write that is throttled until it fails](writes/writes-throttled-write-has-no-fence.md) is in the same position if its fence is throttled too. The collector could send the fence later, but the replay may come first all the same,
and each sweep would write a manifest list and ask for a commit on behalf of a writer that may change nothing.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Turn off retries of `POST` in gateways in front of the catalog.

**Test.** `tests/known_issues/test_writes.py::test_a_refused_commit_that_a_gateway_replays_has_no_effect`. For what is fixed:
`tests/faults/test_late_requests.py::test_an_insert_that_the_catalog_has_refused_cannot_be_replayed`, and the next two there, and
`tests/faults/test_denied_writers.py::test_a_denied_write_has_no_request_that_can_be_replayed_and_leaves_no_file`
