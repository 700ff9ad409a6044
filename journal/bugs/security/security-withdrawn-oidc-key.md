# An idle node took a token whose key had been withdrawn
Kind: hole. State: fixed.

**Showed.** The first request after any length of idleness passed.

**Cause.** Keys were refreshed in the background, by the request that found them old.

**Fix.** A request waits for the provider if that has not been asked for five minutes. If it does not answer, the known keys still
count.

**Cost.** Once in five minutes, requests wait for one fetch of the keys.

**Test.** `crates/net/src/auth/oidc.rs::a_node_that_has_been_idle_takes_no_key_that_was_withdrawn_meanwhile`
