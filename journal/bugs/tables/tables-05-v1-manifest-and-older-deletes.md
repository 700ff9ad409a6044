# Rows in a manifest of version 1 were deleted by an older equality delete
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Spark gave rows that we did not, after files were imported into a table of version 2.

**Cause.** Such entries got the sequence number 0, as the specification says.

**Fix.** They inherit the list's number, as in Iceberg's Java library, with which Spark and Trino both plan their scans. Trino 476, when
asked, gave the rows that Spark gives. That is what the writer meant, and the list has 0 wherever the specification's case applies. Sibling: the columns of equality deletes took their types from
the latest schema, and now from that of the snapshot that is read.

**Test.** `crates/iceberg/src/manifest/tests/mod.rs::random_manifests_are_read_as_the_library_reads_them`, whose oracle now
inherits too
