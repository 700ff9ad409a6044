# `up --dir "my data"` kept its ledger and store in `my%20data`
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** They were outside the folder that the user keeps, and `DIR/tables` was not found.

**Cause.** `up` percent-encoded the path, and nodes take percent signs literally.

**Fix.** The path is passed as it is. If an earlier release has left a ledger, store or tables in the encoded folder, and `--dir` has none,
`up` goes on using them and says where to move them.

**Test.** `tests/test_up.py::test_a_dir_with_a_space_holds_everything_and_what_was_kept_beside_it_is_still_found`
