# Through REST a commit whose state was unknown counted as refused if its status was 400, and left its table unreadable
Kind: loss. State: fixed.

**Found by** a tester of the core.

**Showed.** Two commits got a 400 of the type `CommitStateUnknownException`, as Polaris's source has it. The `INSERT` failed and deleted its manifests, and the first
commit then landed. The answers came from a proxy.

**Cause.** Only the status was heeded.

**Fix.** That type leaves the request unaccounted for, whatever its status.

**Test.** `tests/faults/test_rest_commits.py::test_a_commit_whose_state_is_unknown_to_the_catalog_is_no_refusal_whatever_its_status`
