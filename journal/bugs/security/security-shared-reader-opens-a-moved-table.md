# A moved table opened to all readers of its new schema if one of them could read its old one
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** `hr` was for ann, and `pub` for ann and bob. After `hr.pay` was moved to `pub`, bob read it.

**Cause.** A rule that is moved along with its table opens it. Any rule with a user in common was taken for the moved one.

**Fix.** The earlier rule must have been for the very user who asks. A first version kept users and groups in one list, which a test of it got through.

**Test.** `tests/test_reach_of_rules.py::test_a_table_that_bob_may_not_read_stays_closed_when_it_is_moved`
