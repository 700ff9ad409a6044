# One user's requests for the profile of a long statement stopped a coordinator for everybody
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** With a text of 4 MB and 1,000 connections, another user's `SELECT 1` had no result after two minutes. Trino's `/v1/query/ID` did the same.

**Cause.** Both answers have the text, and were encoded on the threads of the runtime.

**Fix.** They are encoded in the user's turn on other threads, [as pages are](security-last-document-is-unbounded.md).

**Test.** `tests/test_bounds.py::test_answers_with_a_long_text_hold_up_no_other_request`
