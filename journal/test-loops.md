# Two loops: `make check` and `make test`

## The problem
The only way to test a change was `make test`: 23 minutes, root, and a dozen services. It then had to take on a real Trino,
real clients, Helm, a licence check and `cargo doc`, and stay under 35 minutes. All times below are from a 32-core machine
that others kept busy, so the CPU times say more than the wall times.

## The quick loop
It builds our crates unoptimized on optimized libraries, and runs all test programs at once, where Cargo takes them in turn.
The first version took 191 s. We had expected the build to be the cost, and it was the tests:

| what | took | what was done |
|---|---|---|
| The simulator's scenarios, five seeds each, as one test | 118 s | Each play has a thread: 19 s |
| Five sweeps over types of join and frames of windows | up to 43 s each | Left to `make test` |
| Damaging Iceberg's manifests | 30 s | The same |

After that, a change to the simulator's tests and the parser's took 65 s at a load of 60. A new function in `exec` or in `sql`
took 17 and 21 s to build, and 460 and 500 CPU-seconds in all; the wall time was 140 s at a load above 200. **The target of a
minute has not been seen**, since the machine was never idle. The slowest test program took 19 s at a load of 60, so it is likely
met on 32 idle cores, and surely not on four.

The sweeps are skipped by name in the Makefile. `#[ignore]` would say it where the test is, but a plain `cargo test` would
then pass without them.

## CI
- **What only builds or downloads runs side by side**: packages, Trino, the clients, Helm, the generated data, the lints
  and the two release builds. Lints use the dev profile for no other reason than that its folder has a lock of its own.
  Building cargo-deny costs 124 CPU-seconds, and Helm and actionlint 400, all within that phase.
- **Tests still take turns**: Rust's, then Python's, then the independent check. The check is known to fail on a machine that
  is short of CPU, so overlapping it would buy two minutes with false alarms.
- **The simulator's build with switches is part of the engine's**, so it is no longer a third one.
- **The two release builds could not overlap.** They share a lock and the name `target/release/holdfast`, and a race would put
  the wrong binary in one of the two places. A second folder would build every library again.
- **At most two Trinos run.** One file of tests started its own in every process that it was given to.

| phase, with the libraries built | wall | CPU |
|---|---|---|
| Both release builds, with the tests' programs | 5.6 min | 48 min |
| Rust's tests | 1.4 min | 11 min |
| Python's tests | 3,300 s summed over the tests, for eight processes to share | |
