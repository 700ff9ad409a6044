# With SeaweedFS's catalog a `CREATE VIEW` that lost its connection failed with `ALREADY_EXISTS`, for its own private name
Kind: promise. State: fixed.

**Found by** a tester of the core.

**Showed.** In 2 of 50 cuts, with no rival.

**Cause.** The server had made the entry, and [not yet marked it as a view](writes-seaweedfs-view-read-as-a-table.md). The second request met it.

**Fix.** The statement fails with the retryable `CATALOG_UNAVAILABLE`.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_view_whose_creation_stops_half_way_may_be_created_again`
