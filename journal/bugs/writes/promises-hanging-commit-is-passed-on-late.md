# An owner whose catalog hangs, or that has lost the store, passes its commit on only after 20 to 45 s
Kind: promise. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** Beside a sound coordinator, an `INSERT` completed after 22 to 43 s. The manual has its owner pass it on after 3 s. No row is wrong.

**Cause.** A commit is [offered to peers](promises-21-cut-off-owner-keeps-commit.md) when a try has ended, or has hung for a minute. A try waits 30 s for the store's witness, or three times 10 s for the catalog.

**Fix.** While a peer has yet to try and has not been asked, a try gives up on a service that is silent: on the store's witness after 3 s, and on a look at a REST catalog after 5 s, or after twice
the catalog's slowest recent answer. The try has then failed, and is offered like any other. To offer every try that lasts 3 s would interrupt large commits that are sound, and put them in doubt.
A slow ledger holds up the witness too, so the short wait counts only if the ledger answers a read at once. The last coordinator of a round waits in full, and so does an owner whose offer nobody took.
The first test of this still took 25 s in half of its runs: a ledger in a folder reads the archive before each append. That now fails after 3 s too, while the reading goes on.

**Cost.** If a service stalls for everybody, a commit changes hands once for each coordinator before anybody waits it out.

**Test.** `tests/faults/test_handovers.py::test_a_commit_is_passed_on_while_its_owners_first_look_hangs`, and the next there
