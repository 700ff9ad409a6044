# After a loss, a few readers now and then send the store twice the requests that restoring its outputs takes
Kind: promise. State: open.

**Found by** its test, which failed in 1 of 24 runs.

**Showed.** 811 requests for 400 outputs, where about 403 are usual. Only 367 outputs were restored. The answer was right.

**Cause.** Not traced. Readers seem to fetch the last outputs directly while those are being restored.

**Fix.** Not tried.

**Test.** `tests/known_issues/test_restores.py`
