# A few hundred live queries with long comments end their owner, and then its successors
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 472 queries with a comment of 4 MB each ended a coordinator on a machine of 2 GiB, and each one that took them over.

**Cause.** An owner keeps each text in memory. `coordinator/service/submissions/admission.rs` admits by the number of queries, `ledger_quota.rs` charges
the compressed record, and a takeover claims every orphan whatever its size.

**Fix.** `coordinator/live_memory.rs` counts the text, plan, stages and tasks of each query that a coordinator owns, against
`--live-query-memory`. A user may hold no more than is left free, so there is always room for one who holds little; beyond that the answer is 429.
Room for the later stages is reserved at acceptance. An orphan's user may hold four times what is free. One that still does not fit is left to
the peers, or until it does, and after `--stall-seconds` fails with `OUT_OF_MEMORY`.

Three siblings: the later steps of large plans take turns, large records are read 128 MiB at a time, and requests that wait with a large log share one copy.

**Cost.** A new setting, 2 GiB by default. Coordinators that are all full cannot carry each other's queries, and [some of those then fail](../sharing/promises-orphan-without-room-is-shed.md).

**Test.** `tests/test_coordinator_memory.py::test_the_texts_of_live_queries_fit_a_coordinator`,
`::test_a_user_whose_share_is_full_keeps_nobody_else_out_and_gets_it_back`, `::test_orphans_are_claimed_as_room_becomes_free`,
`::test_an_orphan_for_which_no_room_becomes_free_fails_and_may_be_sent_again`
