# A worker that returns after being declared dead can hold unneeded task outputs for a while, which wastes space
Kind: promise. State: fixed.

**Found by** the simulator, in seed 1080007538.

**Showed.** A worker came back from a pause of 22 s on a lossy network. Half a minute later it still held an output that its owner had written off, and the task ran again elsewhere.
That breaks `rebuilds`. The query had been restarted, so the task had to run again in any case: the harm is the space.

**Cause.** Only the first `Welcome` after a burial says `expelled`, and it was lost. `Fleet::greet` takes the next `Hello` for a resumed session, and the owner
does not ask about a query that it believes is not there. The worker treats what it holds as an orphan's, until the query ends or `orphan_timeout` has passed.

**Fix.** Each `Welcome` says `expelled` until the worker has sent an inventory. That also shows what it has dropped of the launches in between.

**Test.** `crates/scheduler/tests/expulsions.rs`
