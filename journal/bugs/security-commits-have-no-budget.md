# Small writes to tables with large metadata end their owner, and each successor
Kind: crash. State: open.

**Found by** an attacker.

**Showed.** A user made 28 tables, each with a row of 60,000 fields, and sent a `CREATE OR REPLACE TABLE ... AS SELECT 1` for each, so that they ended together. Their owner passed
6 GiB in 4 s, with a `--planning-memory` of 1 GiB, and so did three successors. One `INSERT` does it too if its table's manifest list is a file of 20 GB.
A write that is committing cannot be cancelled.

**Cause.** A commit takes room for [its files](writes-25-commit-kills-every-coordinator.md) and for the schema in its intent, which are tiny here. It reads and parses the table's metadata, with
every earlier schema, and its manifest list in no budget, and up to 32 commits to one catalog run at once.

**Fix.** Not tried. A commit would have to take room by the size of each file before it reads it, or run in a scope with a budget. One that could never fit must be
refused, but only once it is known that no earlier try has succeeded.

**Test.** `tests/known_issues/test_security.py::test_a_commit_reads_no_more_than_its_coordinator_has_room_for`, for the manifest list only.
