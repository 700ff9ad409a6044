# A repeated write whose body stalled got a final 400, and then took effect
Kind: outcome. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** After a 503, the repeat's link stalled for a minute. The answer said that nothing was recorded, and the first try then wrote its rows.

**Cause.** A body that was late or cut short counted as a bad request.

**Fix.** It gets a retryable 503, as does every other request that was not read. `test_mangled_http` accepts that one 503, and still no other.

**Test.** `crates/net/tests/port.rs::a_body_that_does_not_arrive_gets_no_final_refusal`.
