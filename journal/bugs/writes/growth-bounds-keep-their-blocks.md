# Each small commit grew a coordinator by 16 KiB for each column of text
Kind: crash. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** 150 one-row `INSERT`s of 100 texts took about 550 MiB.

**Cause.** A manifest's bounds were cached as arrays of views, each with its builder's first block of 8 KiB.

**Fix.** Those arrays are compacted when they are made.

**Test.** `crates/iceberg/src/manifest/bounds.rs::one_bound_takes_about_its_own_size`.
