# With `AWS_SKIP_SIGNATURE`, the collector asked the cloud's metadata service for credentials
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** It did so at every sweep, and never listed the unfinished uploads.

**Cause.** That request is made from a signed URL, whatever the settings say.

**Fix.** Without signatures the client is given empty credentials, so that it looks for none, and the signature is taken off the URL.

**Test.** `crates/store/src/unfinished.rs::without_signatures_nobody_is_asked_for_credentials`
