# One request that timed out cost a saved output, if its reader had many others to fetch
Kind: promise. State: fixed.

**Found by** a search for what stopped [the largest query](../../largest-query.md#why-the-outputs-were-given-up). It may be that cause.

**Showed.** A reader fetched some 45 outputs over a slow link to the store, and one request was held for 4 s. Six outputs were made again, though the store had them all.

**Cause.** The owner gives up an output that is reported as refused for 10 s. A reader put an output that had failed at the back of its queue, and reported it each second until its next turn.
With a backlog of over 10 s, one timeout for any one reader was enough.

**Fix.** A reader reports such failures only while the store gives it nothing else: once as many fetches in a row have failed as there are such outputs, or eight. An output that the store lacks is still reported at once.

**Cost.** An output that is really refused is given up 10 s after the reader has fetched the others, and no longer meanwhile.

**Test.** `tests/faults/test_store_backlog.py`, `crates/scheduler/tests/store_failures.rs`
