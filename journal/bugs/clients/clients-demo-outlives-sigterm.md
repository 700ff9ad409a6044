# `holdfast demo` left its cluster running after SIGTERM
Kind: promise. State: fixed.

**Found by** a tester of operations.

**Showed.** Seven nodes and 74 MB stayed.

**Cause.** It listened only for SIGINT.

**Fix.** It listens for both.

**Test.** `tests/test_demo.py::test_a_demo_that_is_terminated_leaves_nothing_behind`
