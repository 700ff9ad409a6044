# Three range joins and a `GROUP BY` ended the worker, and their `EXPLAIN` the coordinator
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A grouping of 100 groups was written to 33 million partitions.

**Cause.** A join without keys was guessed to give the product of its sides, the guesses multiplied, and the number of partitions followed
them.

**Fix.** Such a join is guessed to give at most a billion rows, or its larger side. No guess at all exceeds 64 TiB, which bounds the
partitions of a later join, a shared subplan or a write, and the tasks of an `EXPLAIN`.

**Cost.** A cross join that really gives far more is shuffled a second time.

**Test.** `crates/local/tests/distributed/shapes.rs::guesses_at_joins_without_keys_do_not_multiply_into_millions_of_partitions`
