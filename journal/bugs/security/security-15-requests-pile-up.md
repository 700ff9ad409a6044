# Unfinished bodies, statements under one id and unread pages each filled a coordinator's memory
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A user with no rights ended a coordinator in any of four ways.

**Cause.** None of them was counted, and writing an answer had no time limit.

**Fix.** `net/allowance.rs` gives each user a part of a fixed number of bytes. A body is charged by its declared length before it
is read, and stays charged while any task has its sender, connection or not. A page is charged by its size in the index before it
is fetched, then by what it has become as JSON, until the last byte is written. A connection that takes nothing for a minute is
closed.

A body that finds no room gets 503 and not 429, which promises that the query will not run: it may be the repeat of an accepted
one. A sibling: the cache of page objects' indexes is now bounded by bytes.

**Cost.** One user has at most 15 statements of the largest size, or about 4,000 small ones, on their way into a coordinator.
Further ones wait. Without `--users`, all who give no name are one user.

**Test.** `tests/test_bounds.py::test_one_users_bodies_are_read_only_while_there_is_room_for_them`,
`::test_one_users_unread_pages_hold_only_a_share_of_the_memory`,
`crates/net/src/connections.rs::a_connection_that_takes_nothing_for_a_minute_is_closed`,
`crates/coordinator/src/service/results/page_reader.rs::the_open_objects_are_bounded_by_their_bytes`
