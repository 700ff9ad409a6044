# In the simulator, a query on a very thin link or a crowded store sometimes goes 20 s without progress
Kind: promise. State: open.

**Found by** the simulator's check of starvation: 4 of 1,200 seeds with `--uneven --slow --mix coinciding`, and 2 of 900 with `--mix crowded`, both of those with `--merging`. No answer was wrong.

**Showed.** In the first mix, an attempt on a worker that receives 8 MB/s waits for its input for 20 to 60 s, and its task is not moved. In the second, a user's oldest query has nothing from a store of 30 MB/s for 20 s.

**Cause.** Read from the traces, and not proved. A simulated read counts its bytes when it begins, and a link serves reads one after another. So such an attempt seems nearly done, and its predicted end
leaves out what other queries put on the link. Real workers count bytes as they come. In the second mix, the oldest query's guaranteed share of that store is about one piece in 30 s, which is less than the check expects.

**Fix.** None yet. The simulator should count bytes as they arrive, and then show whether the prediction needs the link's other traffic.

**Workaround.** Remove a worker whose link is many times slower than the others'.

**Test.** `crates/simulator/tests/known_issues.rs::a_query_on_a_thin_link_makes_progress`, which plays `known_issues/lone-reader-on-a-thin-link.txt`.
