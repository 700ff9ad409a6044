# One worker's absurd CPU clock failed queries for good, and filled their bills
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A query of 20 ms was billed 10^13 core seconds, and any with a CPU limit failed.

**Cause.** The worker took a negative reading for 2^64 seconds, and the owner believed it.

**Fix.** A thread counts from its clock's first reading. The owner believes no time in a report that is longer than the
attempt's age, or than the query's if it did not launch it.

**Test.** `crates/simulator/scenarios/wrong-cpu-clock.txt`
