# Why our own searches missed what outsiders found

## The problem
Version 0.1 had passed over 50,000 random queries, 300,000 simulated seeds and an hour of faults. Within days, outside
checks had wrong rows from a calm cluster, a wrong total from one flipped bit, and a customer's table deleted by a mistake in a
setting. None of these needed luck. Each lay where none of our searches could go.

| what they found | why we could not | what looks there now |
|---|---|---|
| [A CTE that was computed twice](one-history-for-ctes.md) | Random queries were compared with an oracle, so the generator made only queries with one right answer, and floats were compared with a tolerance. That left out everything unrepeatable. The one hand-written test had two identical mentions. | A generator of unrepeatable shapes whose answer is a law that any one execution obeys: `harness/random_sql/unrepeatable.py` |
| Subqueries that were refused or wrong | The generator had been taught only the shapes that worked. | [Arbitrary correlations](subqueries.md), against SQLite |
| Names, casts and functions that differ from Trino's | The oracles were DataFusion, which shares the mistakes, and DuckDB, with the differences excused as dialect. We never ran the system whose protocol we speak. | A real Trino as the oracle, and its own test suites as a corpus |
| [A flipped bit in a spill file](checksums-and-listings.md) | We damaged the bytes whose format we had written. Spill files were a library's, and not on our list. | The rule is now "every byte that we write and read back", and a test damages spills. |
| [Files skipped or counted twice](checksums-and-listings.md) | Every test table was written by one tidy writer. | Folders as Spark and Hive leave them: `tests/test_messy_files.py` |
| [The wrong store, an old ledger, a clock a day off](operator-mistakes.md) | Our faults were things that happen to a cluster that was set up correctly. The harness could not misconfigure one, and all its nodes shared a clock. The independent check even listed clocks among what it did not check. | Tests that make the operator's mistakes |

## The pattern
A search is bounded by its grammar, by its oracle and by the world that its harness can build. Running it longer widens none of
them, and we had been reporting how long it ran. Each of the three had been narrowed for a good reason, mostly to stop false
alarms, and each narrowing hid a class of defects.

So when a generator is told to avoid something, that thing needs a check of another kind. And a promise in the documents that
appears under "not checked" should be taken as false until it is.
