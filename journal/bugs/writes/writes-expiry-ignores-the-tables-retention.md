# `expire_snapshots` without arguments removed snapshots that the table's own retention keeps
Kind: promise. State: fixed.

**Found by** an independent test of the connectors against their specifications.

**Showed.** A table with a `history.expire.max-snapshot-age-ms` of 90 days lost its snapshots after 7.

**Cause.** The property was not read.

**Fix.** Without a `retention_threshold`, the longer of the two counts.

**Test.** `tests/test_erasure.py::test_an_expiry_without_a_threshold_heeds_the_tables_longer_retention`
