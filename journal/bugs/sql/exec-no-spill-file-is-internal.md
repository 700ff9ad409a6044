# A spill file that could not be created gave `INTERNAL`
Kind: promise. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** On a worker without spare file descriptors, a query failed as if by a crash.

**Cause.** The library for temporary files wraps the system's error, whose number is what marks a failure of the disk.

**Fix.** The file is opened by our own call, whose error stays as it is.

**Test.** `crates/exec/src/spill/files.rs::a_file_that_cannot_be_created_is_a_failure_of_the_disk`.
