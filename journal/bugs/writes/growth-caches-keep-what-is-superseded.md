# Under steady writes a coordinator grew until all its caches were full of what nobody could use
Kind: crash. State: fixed.

**Found by** an independent test of long runs and scarce resources. [A soak](../../soak.md) found the cause.

**Showed.** Coordinators grew from 165 MiB to 780 in 41 minutes. None ended.

**Cause.** Each commit supersedes plans, merged manifests, manifests and footers, and each query leaves its log. Their caches have 900 MiB between them, and let go
only when full, or for logs after an hour. Two also counted too little: an encoded plan kept up to twice its length, and a manifest was weighed without its key and its maps.

**Fix.** An entry that nobody uses goes: a merged manifest after 5 minutes, a plan or a log after 10, a manifest or a footer after 20. Both weights are mended.

**Cost.** The first query on a table that has not been read for 20 minutes fetches its manifests and footers again.

**Test.** `crates/protocol/src/codec.rs::an_encoding_takes_no_more_memory_than_its_length`. Only `scripts/bench soak` lasts long enough to show the time limits.
