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

## Left open
Any other window, a full join, and a key that is hot on both sides still make one long task.
