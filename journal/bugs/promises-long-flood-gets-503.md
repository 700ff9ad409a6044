# A flood's refusal is 503 in place of 429 if it has waited 10 s for the ledger, or behind 4,096 others
Kind: promise. State: open.

**Found by** a review of [the fix for floods](promises-flood-gets-503.md).

**Showed.** By the code. It has not been reproduced.

**Cause.** A 429 needs the ledger's word that nobody has accepted the id.

**Fix.** None is known.

**Workaround.** Repeat the request under the same id, after its `Retry-After`.

**Test.** None yet.
