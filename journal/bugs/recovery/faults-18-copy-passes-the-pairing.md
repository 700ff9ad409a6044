# A node on a copy of the ledger or the store was let in, and pages changed or were lost
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A coordinator on an old copy of the ledger ran beside the real one, and overwrote a page that a client had read. A worker on an
old copy of the store made complete queries with no pages.

**Cause.** A copy has the same marker, and the store's sequence number was read only at a coordinator's start, when an idle original is not
ahead.

**Fix.** Using the original puts every copy behind. A coordinator raises the number when it starts, by a random step, and checks the store's
before each time that it writes it, and every 10 s. It raises it for each worker that links, and the worker must find it. The sibling is a
coordinator on a copy of the store: each start leaves a stamp there, which the ledger names. A coordinator that starts has a running one do
all this first, so that the cluster survives the mistake and the newcomer does not. Two that start at once on two copies of the
store [could still both pass](faults-two-starts-on-two-copies.md). A peer's late write can set the store's number back. A worker is then
refused once, and is given a new number, or the one that the store has if that takes no writes.

**Cost.** A link waits for a write to the ledger and three requests to the store, which links share, and for 3 s at most, or 1.4 s once those are known to be down. A start takes some ten requests more, and up to a second if every peer is frozen. A store that is restored from a backup is refused
until its stamp is written. New: `cluster/stamp` in the ledger, `cluster/stamp-N` in the store, the call `stamp`, and a number after the
marker in a link's header.

**Test.** `tests/faults/test_mistakes.py::test_a_coordinator_on_a_copy_is_refused_and_the_others_carry_on`,
`::test_a_worker_on_a_copy_of_the_store_is_not_let_in`, `::test_a_ledger_and_a_store_may_be_moved`,
`::test_a_worker_is_let_in_though_a_full_store_has_an_earlier_number`
