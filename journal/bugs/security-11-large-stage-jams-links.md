# A stage of over 256 MiB jams the link to a worker, so that others' queries do not run
Kind: hang. State: open.

**Showed.** After one accepted statement, with a constant of 1 MiB in 270 branches, another user's `SELECT 1` did not run in 45 s. It lasts
for `--stall-seconds`.

**Cause.** `net/link.rs` `write_frame` fails above `MAX_FRAME_BYTES`, and `coordinator/driver/links.rs` `serve_link` waits on with its
writer dead. The worker dials again after 10 s, and is sent the same stage. Nothing fails its query.

**Fix.** Not tried yet. Refuse such a stage when it is planned. Let a message that is too large fail its query, and not the link.

**Test.** `tests/known_issues/test_security.py::test_a_stage_that_is_too_large_to_send_holds_up_no_other_query`
