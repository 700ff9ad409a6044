# A stage of over 256 MiB jams the link to a worker, so that others' queries do not run
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** After one accepted statement, with a constant of 1 MiB in 270 branches, another user's `SELECT 1` did not run in 45 s. It lasts
for `--stall-seconds`.

**Cause.** `net/link.rs` `write_frame` fails above `MAX_FRAME_BYTES`, and `coordinator/driver/links.rs` `serve_link` waits on with its
writer dead. The worker dials again after 10 s, and is sent the same stage. Nothing fails its query.

**Fix.** A task that takes over 128 MiB with its stage's body fails its query when the stage is cut, in the first step or a later one. A
link carries twice that. Forecasts that are larger are not sent. This statement is now refused even earlier, by [the limit on constants](security-10-copies-of-a-large-constant.md).

**Test.** `tests/test_planning_limits.py::test_a_stage_that_is_too_large_to_send_holds_up_no_other_query`,
`::test_a_task_that_no_link_could_carry_fails_its_query`
