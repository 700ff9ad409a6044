# A slow worker's task moves whole

## The problem
A stage ends when its slowest worker does. [Stealing by measured speed](measured-speeds.md) moves a late task whole, so a tail can still be one task long.
There are two ways to shorten that: cut the task among several workers, or make all tasks small.

## The options
1. **Whole tasks move**, as before.
2. **A stolen task is cut** into the [pieces](rebuild-in-pieces.md) that a rebuild would have. Commit `899adc9e` has it, and `3bac1193` removed it.
   The pieces start from nothing. Keeping what the first attempt has read would need an output that ends at any row group, and was not built.
3. **Four times as many tasks**, which `--split-bytes` gives. Merging their outputs on each worker was not built.

All figures are **simulated**, with `experiments/uneven.txt`: 64 workers whose links differ sixfold. They are seconds, as medians of three seeds.

| | 1. whole | 2. cut | 3. small |
|---|---|---|---|
| 1,024 scans of 120 MB; the links' floor is 18.3 | **19.3** | 19.9 | 19.6 |
| The same bytes in 256 scans | 22.0 | 21.1 | **19.3** |
| 1,024 tasks of 4 s, with a quarter of the workers four times as slow | **22.7** | 35.3 | 23.6 |
| `shuffle-churn.txt`, calm, 16 seeds | **17.6** | 17.8 | not run |

## The choice
Whole tasks stay. With four tasks for each slot they are within 6% of the floor, and smaller ones gain nothing even here, where their outputs cost nothing to fetch.
Cutting helps only with one task for each slot, and there smaller tasks help more.

Cutting was given little tuning. Why it lost so badly on slow cores was not traced. The likely cause is that a piece can land on a slow worker too, and is never stolen.
