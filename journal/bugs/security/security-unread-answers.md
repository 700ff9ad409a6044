# Unread statuses and profiles, and tiny pages with a large JSON form, filled a coordinator's memory
Kind: crash. State: fixed.

**Showed.** A hundred unread statuses of a query with long column names took 2.5 GiB, and 300 unread profiles 1.2 GiB. A `PREPARE`
was answered with a header of 11 MB. 600 requests for a page of 8 KB, which is 14 MB as JSON, took 1 GiB.

**Cause.** [The allowance](security-15-requests-pile-up.md) covered only pages. And each page that is being made JSON has 32 MiB
whatever others hold, on any of 512 threads.

**Fix.** The listener charges every other answer of over 64 KiB to its user until it is written (`net/answers.rs`). A change of the
session is refused if no request could bring its header back. Pages take turns to be encoded. An answer is charged once it is made, so each of the
runtime's threads can hold one more for a moment.

**Cost.** Beyond 64 MiB of such answers a user gets 503. A coordinator encodes 16 pages at once in the background, and 8 of one user's.

**Test.** `crates/net/tests/port.rs::one_users_unread_answers_hold_only_a_share_of_the_memory`,
`crates/coordinator/src/json/bounded.rs::only_a_few_of_one_users_pages_are_encoded_at_once`,
`tests/test_bounds.py::test_no_header_of_an_answer_is_longer_than_a_client_could_send_back`
