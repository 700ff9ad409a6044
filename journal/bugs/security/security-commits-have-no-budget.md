# Small writes to tables with large metadata end their owner, and each successor
Kind: crash. State: fixed.

**Found by** an attacker.

**Showed.** A user made 28 tables, each with a row of 60,000 fields, and sent a `CREATE OR REPLACE TABLE ... AS SELECT 1` for each, so that they ended together. Their owner passed
6 GiB in 4 s, with a `--planning-memory` of 1 GiB, and so did three successors. One `INSERT` does it too if its table's manifest list is a file of 20 GB.
A write that is committing cannot be cancelled.

**Cause.** A commit takes room for [its files](../writes/writes-25-commit-kills-every-coordinator.md) and for the schema in its intent, which are tiny here. It reads and parses the table's metadata, with
every earlier schema, and its manifest list in no budget, and up to 32 commits to one catalog run at once.

**Fix.** Each try runs in a scope with 1/32 of `--planning-memory`. One that outgrows that is stopped, and the next runs alone with all of it. If that is too little, a last
try only looks for the receipt, and the write fails alone. The collector's looks at a table get the same two allowances. To take room by a file's size would have needed a guess at what parsing makes of it.

**Cost.** A commit to such a table takes one try more, and waits for others like it. Each catalog has its own 32 small allowances.

**Test.** `tests/test_commit_memory.py`. The attacker's 28 wide tables were not tried again.
