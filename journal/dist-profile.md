# The binary that ships has a profile of its own

Thin LTO with one codegen unit takes too long for every build, so it is in `dist`, which the wheel and the image use.

On `30fea0d4`, those two settings together with `x86-64-v3` took 6 to 8% off TPC-H's CPU, and a clean build took 115 CPU minutes. `dist` leaves the processor level out, since
a spot fleet mixes processors. It has not been timed by itself, and profile-guided optimization has not been tried. That needs an `llvm-profdata` of the compiler's own LLVM version.

An idle worker had grown to just over its budget of 50 MiB, of which 8 MB were the binary's table of relocations, read once at its start. `crates/holdfast/build.rs` has the linker pack
that table where glibc is 2.36 or later. Such a binary does not start on an older glibc, and the wheel's tag says so.
