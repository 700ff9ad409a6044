# Two coordinators that started at once on two copies of the store were both let in
Kind: promise. State: fixed.

**Showed.** The stamp of one was held up while the other started on a copy. Both ran on, and a result that was stored through one could not be read
through the other.

**Cause.** A coordinator checked the ledger's stamp and then named its own, in two steps. It starts after 2 s even if the store has not taken
its stamp, and never checked again.

**Fix.** A stamp has one successor, which is created in the ledger on the condition that there is none. Whoever loses checks the winner's stamp, and exits
if its store lacks that. Only a coordinator that has never stamped exits: otherwise a sound cluster would stop when its store lost one empty object. For the
same reason a running coordinator that a newcomer on a copy could not call is not stopped.

**Cost.** A start takes some ten more requests to the ledger, and a listing of `cluster/`. New in the ledger: `cluster/stamp-after.N`, and `cluster/stamp-drawn.N`,
which keeps two from drawing one number.

**Since then** [the recorded location](../../adopt.md) has replaced the stamps.

**Test.** `tests/faults/test_mistakes.py::test_a_coordinator_on_a_copy_is_refused_and_the_others_carry_on`,
`::test_of_two_coordinators_on_two_copies_of_a_store_with_one_url_one_exits`
