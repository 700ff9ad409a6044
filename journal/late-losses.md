# A loss late in a query

## The problem
On 64 real workers, `wide` at SF1000 took 98 s calm and 138 s under `large-fleet`. A silent loss cost 1.5 s during the join, but 6 to 8 s during the
last shuffle, though the lost work is 0.6 s of the fleet. There, lost joins are made again, and they first need the lost scans.

The attempts, which the profile keeps only up to 84 s, and each worker's counters showed these causes:

| seen | cause |
|---|---|
| At 78 s, scans were missing for 4.7 s. The 138 joins ended 0.4 s after the last. | 44 scans were missing, which is over half of the links, so 16 were launched whole. The median piece took 0.8 s. |
| Those 44 are nearly three workers' shares. | Workers that left had taken spare outputs with them, and nothing had made those again. |
| The slowest pieces took over 3 s. | A piece was never stolen, and was raced only after 5 s. |
| Two drains ended in mid-rebuild, at 96 and 120 s, with 0.8 and 0.3 GB unsaved. The second stall went on for 3 s more. | Probably that a drain counted on uploads that would end at its very deadline. |
| During the stalls, some workers uploaded 200 MB/s each, while rebuilt joins fetched at under 100. | Background saves took no heed of rebuilds. That they slowed those is a guess. |
| From 109 to 112 s, a dozen workers of one pool ran nothing. | It seems to have been taken to be drying up. Such workers rank last, and placement looked only at the first 32. |

## What each change gains
All figures are **simulated**, with `experiments/late-losses.txt` under `large-fleet`, in seconds. Calm takes 81.7 both before and after. The first two columns are
means from a loss in the last shuffle. Seeds of one build differ by up to 9 s, so **most differences in the third column are within the noise**.
A run takes 30 s or more, and there was no time to measure every change by itself.

| | until scans are back | until joins are back | the query | seeds |
|---|---|---|---|---|
| Before | 3.3 | 4.2 | 98.4 (94.7 to 101) | 8 |
| 1. Tasks are cut if there are no more of them than links | 2.7 | 3.8 | 97.8 | 4 |
| 1a. Or than half of the slots | 2.6 | 3.6 | 95.8 | 4 |
| 2. 1a, with joins spread one to a worker, 64 candidates, workers at risk in reach, a margin for drains, and saves that give way | 2.9 | 3.8 | 95.7 | 4 |
| 3. That, and pieces are stolen | 2.4 | 3.5 | 94.0 | 4 |
| 4. That, with up to two joins on a fast worker | 2.3 | 3.2 | 95.1 | 4 |
| 5. That, and lost spare outputs are made again ahead of need | 1.9 | 3.1 | 95.7 | 8 |
| **As landed:** 5, with 1 in place of 1a | 2.2 | 3.4 | 96.6 (94.4 to 99.6) | 8 |

With all 8,192 readers and slower cores, four seeds took 118.8 s before and 115.0 as landed. So a stall is a fifth shorter, and the query 2 to 3%. **The target of 1.10 times the ideal is not shown to be met.**

The changes of row 2 gain nothing here. They stay for what the real run showed. In `scenarios/warned-workers-in-large-fleet.txt`, 48 workers now get tasks where 40 did.
In `scenarios/piece-on-slow-worker.txt`, the query takes 27.4 s in place of 29.6.

Rule 1a lost on a small fleet: `wide.txt` on 16 workers took 80.0 s with it alone, 74.9 before, and 77.2 with about what landed. Those are means of 8 seeds, which range from 60 to 106.
`shuffle-churn.txt` stays at 20.7.

## What failed
| | the query, 4 seeds | against |
|---|---|---|
| No background saves of large outputs. It uploads 5 GB in place of 189, and stalls last 4.8 s. | 97.9 | 98.5 |
| Drains save nothing large, and it is all made again | 98.0 | 95.7 |
| Doomed outputs wait while lost ones are being made | 94.8 | 94.1 |
| Spare outputs are made again only if 0.7 losses are to be expected, not 0.25. That hardly ever applied. | 95.3 | 94.1 |

Saving more was not tried. Restoring a scan's output moves as many bytes as scanning again. And one unsaved join needs every lost scan, so only saving all
joins would cut off that level. That takes 8 GB/s, and the real store was never seen to take more than 4.5.

## What is left
- A join with one range of hashes cannot be cut, so its whole length follows the scans.
- Real workers that had just joined were often the last to end a rebuild, with much of their time in the kernel. The simulator knows nothing of that.
- The owner starts no further readers while those under way wait.
- Placement does not heed the room on a worker's disk.
