# In a binary from a plain `cargo install`, one huge allocation can end a node
Kind: crash. State: open.

**Found by** a review of the documents.

**Showed.** From reading only. Such a build refuses no allocation (X4). Its only sign is a warning from the build script.

**Cause.** The guard needs a function that is not stable, which `.cargo/config.toml` allows. `cargo install` does not read that file, and `crates/interrupt/build.rs` goes on without it.

**Fix.** Not tried. The build should fail, and name the variable.

**Workaround.** Set `RUSTC_BOOTSTRAP=holdfast_interrupt` for `cargo install`, or use the wheel or the image.

**Test.** `tests/known_issues/test_build.py`, which runs the build script alone.
