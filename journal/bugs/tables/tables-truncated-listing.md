# A listing that was cut short without a token was taken for complete
Kind: wrong. State: fixed.

**Showed.** Only read: a service without ListObjectsV2 would give a table of its first 1,000 files.

**Cause.** The library does not look at `IsTruncated`.

**Fix.** The transport looks at each page of every listing of S3's protocol, the store's own too, and fails one that is cut
short and cannot be continued. A listing is still not atomic, and no reader of a plain folder could tell that a writer is
midway.

**Cost.** Each page is parsed twice.

**Test.** `crates/store/src/transport.rs::a_page_that_is_cut_short_needs_a_token`
