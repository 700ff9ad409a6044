# Session tokens were in errors and logs
Kind: hole. State: fixed.

**Found by** an independent test with services that misbehave.

**Showed.** S3's `ExpiredToken` and `SignatureDoesNotMatch` quote the token. That reached users from a write and from the cluster's own store.

**Cause.** Only the errors of reading a table were cleaned.

**Fix.** The wrapper through which every request to a store passes cleans its errors, so no other code sees the token.
The first version also dropped the tags around the code, by which a warehouse knows that a write was refused for certain. `tests/faults/test_handovers.py` caught that.

**Test.** `crates/store/src/secrets.rs::an_error_of_the_store_quotes_no_credentials`
