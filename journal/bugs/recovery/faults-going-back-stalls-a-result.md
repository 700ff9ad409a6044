# Going back to an earlier release stalled a paused result
Kind: hang. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** After a rolling upgrade from `6e38e5b` was reversed, an export that the newer fleet had paused never went on for a reader at the older coordinators.

**Cause.** That release tells an owner of a reader under its own engine version's path, which the owner answered with 404.

**Fix.** The calls `wait` and `read` are answered under every version's path. Their encodings are the same in all releases, and must stay so.

**Test.** `tests/test_upgrade.py::test_a_paused_result_goes_on_for_a_reader_at_a_coordinator_of_an_earlier_version`
