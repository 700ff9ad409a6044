# A paused result that had lost a page ran on until its time limit
Kind: hang. State: fixed.

**Showed.** The page answered 503 `OUTPUT_LOST`, which asks for the request to be repeated, and the status said `running` for 12 hours.

**Found by** a tester of the core.

**Cause.** Only the coordinator that served the page knew of the loss, and the owner waited for a reader who could never get further.

**Fix.** That coordinator reads the page once more. If it is still lost or damaged, and has not been acknowledged, it fails the query with
`OUTPUT_LOST`, in the way that it would cancel it.
A tester of this fix found that the second read came from the cache, and that a missing mount passed for a loss. A failed read now empties that cache, and a page is lost only while the store's marker can be read.

**Cost.** A second reader who is past the page, and has not acknowledged it, loses the rest of the result too.

**Test.** `tests/test_limits.py::test_a_paused_result_fails_once_a_page_that_its_reader_lacks_is_lost`
