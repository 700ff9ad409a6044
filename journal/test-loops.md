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

## `make test` side by side
It had grown to 50 minutes, and the aim was 25. **It takes about 34, and cannot take under 24 on 32 cores unless it does less:** it uses about 760 minutes of CPU.
The builds are of one clean checkout, with two unoptimized builds beside it. The passes are of a second run, with only Rust's tests and the lints beside them. The sum was not timed in one piece.

| part | wall, min | CPU, min |
|---|---:|---:|
| The libraries, once for both builds | 5.5 | 101 |
| Then the release build; the build for tests | 8.5; 7.4 | 69; 107 |
| Then the passes of pytest: all tests; with assertions; with reuse | 16.7; 15.2; 14.2 | 237; 67; 46 |
| Then the independent check | 2.5 | 7 |
| Beside those: downloads and data; the lints; Rust's tests | 7.4; 14; 13.5 | 8; 38; 84 |

- **Two folders, one set of libraries.** Cargo cannot build only dependencies, so `scripts/libraries` refuses it our own crates, and copies the folder.
- **Crates that no row passes through are optimized less** in the build for tests. That took it from 147 to 107 minutes of CPU, though the two runs had unlike loads.
- **Three sessions of pytest, not one.** One would need each module collected twice, under two binaries. Their shares of 18, 3 and 7 processes make them end within three minutes.
- **Rust's tests start over 500 threads**, and one sweep over frames of windows runs alone for minutes. To wait for them cost up to ten minutes, so they run beside the passes, at the lowest priority.
- **The compiler's front end** takes over a minute for `catalog` and for `coordinator`, on one core. More than half of `catalog`'s goes to proving that futures are `Send`, spread over hundreds of functions. No single fix showed.
- **A full machine found three tests that rested on luck:** one needed a worker to get 60% of a core, one an answer within 8 s, and one that a worker had heard of a new coordinator.
  `test_the_views_of_a_query_share_one_budget` was refused a view once, at a load of 500. The limit on the time of planning is the likely cause.
- **etcd is built from its Go module.** Debian has 3.4, and the mirror of conda-forge at hand had nothing later.

What is left is to cut CPU: Rust's tests, the test programs' build, and the slowest tests of `tests/durations.txt`.
