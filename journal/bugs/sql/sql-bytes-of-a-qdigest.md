# A `qdigest` stored as bytes was a t-digest, which ended a Trino that read it
Kind: wrong. State: fixed.

**Showed.** Trino took a part of the bytes for a count of nodes, and ran out of memory. Its own digests were `INVALID_VALUE` here. The accuracy was
ignored, a `bigint` beyond 2⁵³ was rounded, and NaN was refused.

**Found by** passing each kind of sketch between the engines.

**Cause.** `qdigest` was another name for the t-digest.

**Fix.** A real q-digest, in Trino's format. To convert only in the cast would have been less code, but it would have blurred a stored digest on each
trip, and the same bytes would have given other answers than in Trino. Bytes that `30fea0d4` stored are converted by the cast from `varbinary`.

Trino writes a childless inner node with its level less one, and reads that level as it stands, so such a node loses half its range on each trip. We read
as it reads and write the true level. The node's key is the last of its range, so that the halving changes no quantile.

**Test.** `tests/test_stored_digests.py`, `tests/sql/aggregates.sql`
