# An owner whose catalog hangs, or that has lost the store, passes its commit on only after 20 to 45 s
Kind: promise. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** Beside a sound coordinator, an `INSERT` completed after 22 to 43 s. The manual has its owner pass it on after 3 s. No row is wrong.

**Cause.** A commit is [offered to peers](promises-21-cut-off-owner-keeps-commit.md) when a try has ended, or has hung for a minute. A try waits 30 s for the store's witness, or three times 10 s for the catalog.

**Fix.** Not tried yet. To offer every try that lasts 3 s would interrupt large commits that are sound, and put them in doubt. The try has to report that it is waiting.

**Test.** `tests/known_issues/test_handovers.py::test_a_commit_is_passed_on_while_its_owners_first_look_hangs`
