# `checksum` was not Trino's for a boolean or a long decimal in a row, a `uuid` or an `ipaddress`
Kind: wrong. State: fixed.

**Found by** a tester of answers.

**Showed.** `checksum(ROW(1, true))` differed, and so did the checksum of a table's whole rows.

**Cause.** Within a row, Trino gives only some types a shorter hash. It hashes the two halves of a `uuid` or an address apart.

**Fix.** We do the same. 34 values, each in eight shapes, now agree with Trino.

**Cost.** Such checksums differ from those of earlier builds, and estimates of `approx_distinct` over these types move a little.

**Test.** `tests/sql/aggregates.sql`
