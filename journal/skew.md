# Hot keys

The design for joins was reconstructed from the code and its history (67b22ac). The figures are new.

## The problem
One customer has a quarter of the shipments. Hashing sends all of them to one task, which then runs long after the others.
The target is at most 1.5 times the time on even keys, when one key holds 30% of the rows.

## Options for a join
1. **Find the key beforehand, and salt it.** Footers do not show hot keys, so it takes a sampling stage. Not built.
2. **Divide the hot partition after the shuffle.** Built.

A read is a rectangle of producers and partitions. So a partition of over twice a task's share is dealt to several tasks by
producer, and each gets the other side's partition whole. No row moves again, and the scheduler needs to know nothing. It is
allowed only if the repeated side's rows leave no trace without a match. The result is no longer partitioned by the key.

`bench skew`, 100 million rows with 25 million, 8 workers of 2 cores on a quiet 32-core machine, at 8d8ed1a: 1.24 s on hot
keys and 1.37 s on even ones. [speed-until-0.2.md](speed-until-0.2.md) has later figures.

## A surprise
Hot keys are *cheaper*: their place in the table stays in the processor's cache. With 40 million rows on a busy machine, the
join's stage took 3.2 CPU s on hot keys and 4.0 on even ones.

For the same reason dividing gains less here than 30% suggests. Side by side, the best of three took 1.47 s with it and 1.87
without; in another pair of runs, one after the other, it was 1.54 and 0.99. That machine was too busy to tell. The case for
dividing is the wide fleet, where a task's share is a thousandth and the hot key is still 30%. We have not measured that.

## The first rows of each group
The commonest window only asks for the first few rows of each group, and the rest
need not be shuffled: a scan's task drops a row once enough better ones of its group have passed.

| | without | with |
|---|---|---|
| `largest_per_customer`: slowest task over the mean | 2.1 to 3.1 | 1.4 |
| its rows shuffled | 3.29 million | 2.45 million |
| TPC-DS q67: MiB between stages | 2,855 | 2,022 |

The first version kept a state for every group, and took 0.79 CPU s where doing nothing took 0.48: most customers have too few
rows to lose one. Now rows are first counted by hash, and only busy buckets get a look. Side by side that is 0.5 to 0.7 s
against 0.65 to 0.7.

## Windows and distinct counts
With 80% of 16 million rows in one key, two distinct counts took 21 times as long as on even keys, after three attempts had run out of memory.
Windows took 3.5 to 6.1 times as long. Plans that spread a large group existed ([large-windows.md](large-windows.md)), but were chosen by the mean group.

| option | |
|---|---|
| Always take the plan that is safe at any skew | Rejected. An ordered window then takes 2.5 to 5 times the CPU, on even keys too, and a join beneath a distinct count must be materialized. |
| Sample the keys first | Not built. Every query would wait for one more stage. |
| Divide the hot partition by producer, as for a join | It does not apply: rows of one key need each other. |
| Give the second plan scans of its own | Not built. The recorded plan would hold the table's files four times. |
| **Plan both over one input, and let the shuffle's sizes decide** | Chosen (`planner/stages/skew.rs`). Even keys run the same stages, and planning takes 7 ms more in an unoptimized build. |

A window's skew plan reads the shuffle that showed the hot key. An aggregate's shuffle holds partial results, so it is dropped, and the last stage beneath it runs again.

8 million rows, five workers of one core, on a machine with a load of 100, so only CPU seconds mean anything. Only the crates that rows pass through were optimized. Ranges are of three runs.

| CPU seconds: all; the busiest worker | even keys | a hot key, before | with the skew plan |
|---|---|---|---|
| two distinct counts | 5.3 to 6.0; 1.2 to 1.6 | 7.5 to 10.5; 4.2 to 6.8 | 6.9 to 7.3; 1.5 to 1.7 |
| a share of the total | 1.7 to 2.0; 0.4 to 0.5 | 1.5 to 1.7; 0.9 to 1.0 | 1.5; 0.3 |
| a running sum | 2.0 to 2.4; 0.5 to 0.6 | 2.5 to 3.1; 1.6 to 2.2 | 5.5 to 6.4; 1.2 to 1.5 |
| `rank` | 1.8 to 1.9; 0.4 to 0.5 | 1.6 to 2.5; 0.9 to 1.7 | 5.2 to 5.6; 1.1 to 1.3 |
| `lag`, one run, before the search below was mended | 1.7; 0.4 | 1.9; 1.2 | 9.8; 2.1 |

**So ordered windows miss the target of 1.5.** Spread, they take 2.5 to 3 times the work of even keys, and `lag` 5, but that no longer grows with the fleet. Five slots only break even.
The skew plan is therefore taken if the hot partition has the work of five slots, or of eight for neighbours.

A wrong guess was that finding a row's range costs the same with a key before the order. Most bounds then begin with the hot key, so their first eight bytes decided nothing.
A second search among those took the running sum from 7.5 to 6.0 CPU seconds. A range is still found twice for each row, and all rows are shuffled twice.

## Left open
Windows with rarer frames, aggregates that keep all their values, a full join, and a key that is hot on both sides still make one long task.
