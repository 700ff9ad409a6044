# A query that has its owners killed without a word can end seven coordinators, or any number if each kill comes late
Kind: crash. State: open.

**Found by** a review of the fix before it.

**Showed.** With a silent exit built in for one query, it ends all of five coordinators, the last after a hold of 8 s. No real statement is known to do this.

**Cause.** [Probation](../probation.md) ends such a query only once its hold has grown to `--stall-seconds`, which by default takes seven owners. It clears one that has run for 3 s or finished a task,
and a claim that was never written leaves no trace.

**Fix.** We kept such a query off the last coordinator. That [failed a harmless one](recovery/faults-last-survivor-fails-a-harmless-query.md), and was undone: the two leave the same log. A longer trial would hold sound queries back under heavy churn.
The last coordinator could tell them apart by running the query in a child process, whose death it would see. That is not built.

**What is left** takes a statement that gets its coordinator killed with no panic and no warning of low memory. It could be mended by that child process, but by no rule that reads only the log:
`crates/simulator/scenarios/owners-vanish-but-for-the-last.txt` has the last of five owners run such a query within 10 s, and the test below has it wait.
So the test of what is fixed, in `tests/faults/test_poison.py`, sets `--stall-seconds 6`. With the default, seven owners would be lost, and the query would fail after about eight minutes.

**Workaround.** Cancel the query while it is held, or at a coordinator that has not taken it over.

**Test.** `tests/known_issues/test_lost_owners.py::test_a_query_that_has_its_owners_killed_leaves_one_of_five`
