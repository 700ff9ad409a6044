# A JDBC connection with 85 open prepared statements got HTTP 431 for every query
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** Even `SELECT 1` failed, until statements were closed.

**Cause.** Java's clients send a header for each, and hyper allows 100 headers by default.

**Fix.** A request may have 4,096, within the same 408 KiB.

**Test.** `crates/net/tests/port.rs::a_request_may_have_a_header_for_each_of_many_prepared_statements`.
