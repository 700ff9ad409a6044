# In a binary from a plain `cargo install`, one huge allocation can end a node
Kind: crash. State: fixed.

**Found by** a review of the documents.

**Showed.** From reading only. Such a build refuses no allocation (X4). Its only sign is a warning from the build script.

**Cause.** The guard needs a function that is not stable, which `.cargo/config.toml` allows. `cargo install` does not read that file, and `crates/interrupt/build.rs` goes on without it.

**Fix.** The build fails, and names the variable. The code for a build without the guard is gone.

**Test.** `tests/test_build.py`, which runs the build script alone.
