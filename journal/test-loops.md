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

After that, a new function in `exec` took 59 s at a load of 60, and 480 CPU-seconds (one run). At a load above 200 the same in
`exec`, `sql` and `functions` took 140, 140 and 108 s, of which the first two spent 17 and 21 s building. The machine was never idle.
So the target of a minute is met narrowly on 32 busy cores, and cannot be met on four.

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
