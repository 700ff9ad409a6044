# The test of the winner rule now and then waited in vain for a zombie's pages
Kind: hang. State: fixed.

**Showed.** On a busy machine, `test_without_the_winner_rule_the_duplicates_are_caught` timed out. Only builds with the `sabotage` feature were affected.

**Cause.** A worker that thaws finishes its attempts while it dials its coordinator again. A report made without a link is dropped, and nobody asks a worker that was declared dead for an inventory. That is right for a real build, but it kept the duplicates from a sabotaged owner too. The race is old. The read of the store's sequence number on linking made it easier to lose.

**Fix.** A sabotaged worker that hears of its expulsion reports all its outputs again. A sabotaged owner passes over those that have won before, so the duplicates are still only the work that others have redone.

**Test.** `tests/faults/test_zombies.py::test_so_are_the_duplicates_that_were_finished_before_their_worker_linked_again`
