# The binary that ships has a profile of its own

Thin LTO with one codegen unit takes too long for every build, so it is in `dist`, which the wheel and the image use.

On `30fea0d4`, those two settings together with `x86-64-v3` took 6 to 8% off TPC-H's CPU, and a clean build took 115 CPU minutes. `dist` leaves the processor level out, since
a spot fleet mixes processors. Profile-guided optimization has not been tried. That needs an `llvm-profdata` of the compiler's own LLVM version.

By itself it gains little. On the code of `099dc389`, TPC-H at scale 1 took 0.97 of `release`'s CPU, which is within the noise of that busy machine, and the same time. Three alternating runs
took 4.36, 4.09, 4.23 CPU seconds, against 4.71, 4.39, 4.23 (`scripts/bench race tpch --scale 1 --workers 1 --worker-cores 3 --binary DIST --baseline RELEASE`).
A clean `make wheel` took 123 CPU minutes, over 40 of them for the last crate and its LTO. The wheel has 64 MB, against 77 MB with `release`.

An idle worker had grown to just over its budget of 50 MiB, of which 8 MB were the binary's table of relocations, read once at its start. `crates/holdfast/build.rs` has the linker pack
that table where glibc is 2.36 or later. Such a binary does not start on an older glibc, and the wheel's tag says so.
