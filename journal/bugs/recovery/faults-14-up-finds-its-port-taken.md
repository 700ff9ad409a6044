# `up`, run again right after SIGKILL, exited with "Address already in use"
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The folder's lock was free at once, but the old coordinator listened for some milliseconds more.

**Cause.** The port was tried once.

**Fix.** It is tried for 3 s, as the lock is.

**Test.** `tests/test_up.py::test_up_waits_for_a_port_that_is_just_being_given_up`
