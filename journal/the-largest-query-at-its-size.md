# The largest query, at its size

## The question
The customer's largest query lasts 40 minutes, reads 15 TB and shuffles 5 TB. [The rehearsal](rehearsal.md) had a quarter of the workers and a quarter of the time.
Does it finish on 256 workers with the right answer, under `largest-query`, with two slow workers and the loss of its owner? And how far over the ideal is it? The aim is 1.15.
One machine cannot give 256 workers a core and a link each.

## The outcome
**It finished with the right answer in 2,470 s, which is 1.10 times the ideal.** Each figure is one run of `8595d071`. The answers equal DuckDB's over one copy, scaled.

| 256 workers; 520 copies | scans | seconds | read, TB | shuffled as Arrow; as sent | saved; read back | tasks; run again |
|---|---|---|---|---|---|---|
| A calm round | 25 | 257 | 2.4 | 1.3; 0.4 | 0.05; 0 | 39,974; 1,422 |
| Five rounds, with faults | 50 to 54 | **2,470** | 24.8 | 6.6; 2.5 | 2.5; 0.6 | 336,124; 13,067 |

The faults were 206 silent losses, 237 notices with a storm from 825 s, 41 freezes, a worker at 30% of its CPU, one at 6 MB/s, and the owner at 1,200 s. Its successor ran 3 s later.
No restore failed, and no saved output was given up. No disk had under 12 GB left, and no coordinator needed over 1.1 GB.

The rig was 64 machines of 4 cores for the workers, 64 of 2 for the store, and two for the coordinators. It took 357 core-hours.
The rehearsal had asked for a store of 192 cores, and for a calm round of full length. The budget allowed neither.
Every scan read the same two files from a stand-in for S3, with caches and shared scans off, and no Bloom filter was built. Traffic went through tunnels on the machines' own cores, and the hosts took a tenth of their time.

## How far the figure can be trusted
- **The calm time, 2,209 s, is calculated**: 6.84 s for each scan, and 86 s for the rest of each round. The ideal is 1.02 times that.
  The report at first counted the scan of `orders` among the scans of `lineitem`, which gave 2,283 s and 1.06. We corrected it.
- **The scans were limited by the store.** The workers used 55 of their 256 cores, so a missing worker cost the scans nothing. That flatters the figure.
- **The store's best rate fell** from 17.0 GB/s before to 13.9 after. The scans read 14.4 to 17.1, against 14.6 in the calm round. So the rig's drift is as large as the margin to the target.
- The calm round was not quite calm: it made 1,236 outputs again, after the engine had set workers aside. That flatters the figure too.
- A calm round had half as many scans, and so blocks twice as large for its join. That works against the figure.

## Where the time went
| round | scans, s | if calm | join | window | in it |
|---|---|---|---|---|---|
| calm | 171 | | 47 | 24 | |
| 1 | 339 | 342 | 74 | 48 | |
| 2 | 317 | 349 | 85 | 25 | The storm, in the join |
| 3 | 337 | 356 | 95 | 42 | The owner's loss, in the scans |
| 4 | 369 | 363 | 98 | 49 | |
| 5 | 365 | 370 | 116 | 46 | |

All of the excess is outside the scans: 743 s, where calm would take 430. **Under these faults a shuffle takes 1.7 times its calm time.**
For 219 s in all, fewer than five tasks a second ended. The longest such standstills were 21, 18, 12 and 12 s, where the aim is 1.
In those that we read, 30 to 230 join tasks ran again after a loss, and everything else waited for them. A join task took 5 to 15 s, and a worker vanished every 12 s, so one repair often met the next loss.

## What it showed, and is not mended
- **Repairs in a shuffle**, as above. A join's outputs are not saved as fast as they are made, and a rebuild takes a whole task's time while the fleet is idle.
- **Workers were set aside 133 times**, where two were made slow. Some were slow in truth, since the hosts took up to a quarter of a machine's time over the whole run. We cannot tell how many were sound.
- **The query changed its owner twice more, in its last 12 s**, with both coordinators alive. That cost about 10 s.
  An owner offers a query to its peers after 3 s without an answer from the store, which would fit. The log does not say why a query is taken over, so this is a guess.
