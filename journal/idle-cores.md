# Idle cores, and why row groups are not cut

## The problem
On TPC-H SF10 we keep 6 to 7 of 12 cores busy. These are the causes that the stages of the 22 profiles show. The machine was too busy for their times to mean much, so the
seconds are calculated from each stage's CPU. The suite takes about 6 s by the same reckoning.

| cause | CPU s of those stages | seconds lost, at most |
|---|---:|---:|
| `part` and `customer` have two row groups, of which one has half or two thirds of the rows | 1.0 | 0.6 |
| `orders` has 15 row groups for 12 tasks | 3.3 | 0.2 |
| 32 partitions go to 12 tasks, so some get three where the mean is 2.67 | 6.5 | 0.07 |
| `partsupp` has 8 row groups | 0.7 | 0.03 |

The rest is planning, the gaps between stages, and tasks of equal size that run at unequal speeds.

## Tried: slices of row groups
A task could get some of a row group's blocks, if that shortened the longest task by a fifth. It stepped over the pages before them, and cached its own blocks. The code is in
3ac8c5a2. It gave no error on TPC-H, but its own test was never run.

| CPU ms of the stage that scans `customer`; its longest task | 2 row groups | 4 slices |
|---|---:|---:|
| q10 | 413; 688 | 820; 514 |
| q18 | 84; 77 | 194; 204 |
| q22, first scan | 91; 114 | 150; 93 |

It doubled the CPU and saved little time. I had assumed pages of 20,000 rows or 1 MB. DuckDB, which wrote these files, makes a column chunk one page, of up to 76 MB, so each slice
decompressed all of it. Twelve slices would have cost six times. It was taken out again.

Slices should pay for files with small pages and an offset index, by which a slice could also fetch only its own pages. That was not measured.

## Built: idle cores decompress
Before each block, a scan offers its fetched columns to the worker's idle cores (`scan/idle_cores.rs`, `worker/compute/lending.rs`). Whoever comes to a column first decompresses it,
so no work is repeated whatever the pages are. The pages take spare memory of that for prefetching, and the time is charged to the attempt. A scan that passes under one row in 10,000
offers nothing, since it steps over most pages.

**The gain is not established.** The machine had a load of 75 to 100, so cores that the worker took for idle were not. Five columns of `customer` took 0.18 s against 0.19 in one race
and 0.15 against 0.18 in another, and one column of `part` the same as before. By the profiles, about 6% of TPC-H's time could go *(calculated)*.

## Not built
- **More partitions.** 64 leave the same eighth idle on 12 tasks, and 128 make every block a quarter of the size.
