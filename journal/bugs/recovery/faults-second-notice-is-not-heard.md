# On Azure, an eviction that followed the notice of a reboot was not heard
Kind: promise. State: fixed.

**Showed.** By reading: the worker would plan its drain for 15 minutes, and be gone after 30 s.

**Cause.** It stopped asking at the first notice.

**Fix.** It goes on asking, and passes on each notice that brings the deadline forward.

**Test.** `tests/faults/test_notices.py::test_a_second_notice_from_azure_brings_the_deadline_forward`
