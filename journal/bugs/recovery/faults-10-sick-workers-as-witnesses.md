# Two workers that could not read the tables failed queries for good, beside sound ones
Kind: promise. State: fixed. Also: promises-16, promises-17, known-05

**Found by** an outside check of `6e38e5b`.

**Showed.** With two of five workers on the wrong role, most queries failed with a final `PERMISSION_DENIED`. One sick worker
did the same after two passing refusals. A task bounced between two full disks until `DISK_FULL`.

**Cause.** Any two workers that failed and later passed a probe proved a file unreadable, though no probe looks at a table.
And a task avoided only the last worker that it had failed on.

**Fix.** A task that fails goes round all workers before it returns to one. After eight they are drawn at random, since the
least busy are often the sick. A file is blamed when every worker has refused it, or 32 of a larger fleet, and two of them
twice with a clean probe after each time. Workers that may read the store but not write it are left by the same rounds.
Trusting a worker that has read the table before was rejected: it may have had the bytes in its cache, or have lost its role
since. Two faults of the first form of this fix: the draw passed over workers without room, which under load are all the sound
ones, so that half a fleet of 84 failed a query; and where each attempt took long to get to a bad file, the query stalled before
the round was over, and failed with the retryable `STORE_UNAVAILABLE`. A new witness now counts as progress.

**Cost.** A file that is really forbidden, damaged or gone takes up to about 45 attempts, one after the other, to fail its
query, where it took three. In a fleet of more than 32, [the draw can miss the sound workers](faults-few-sound-in-large-fleet.md).

**Test.** `crates/simulator/scenarios/tables-refused.txt`, `crates/simulator/scenarios/tables-refused-in-large-fleet.txt`,
`crates/simulator/scenarios/recovered-witnesses.txt`, `crates/simulator/scenarios/small-disks.txt`,
`crates/simulator/scenarios/tables-refused-under-load.txt`, `crates/simulator/scenarios/bad-file-late-in-a-task.txt`,
`crates/simulator/scenarios/rebuild-fails-on-safe-workers.txt`
