# Saving an output is cheap. Reading it back in slices is not

## The problem
A saved output is one object with an index, which makes the upload a few requests. But once its holder has gone, each
reader pays two requests, one for the index and one for its blocks, however little it wants. In the large query under
`brief` about 18,000 outputs lose their holder, and each has 2,000 readers. That would be 72 million requests, or 3.6
hours at the 5,500 a second that S3 documents for one prefix.

## Options
1. **Readers go to the store.** Simple, and right for an output with few readers.
2. **Merge the outputs by partition** before saving, as shuffle services do. A reader then needs few requests, but a merged
   file mixes attempts, and lineage would have to follow pieces. Not built.
3. **Restore it**: one worker downloads the output whole and serves it, and readers wait as they would for a rebuild. If
   that fails they go to the store after all. Chosen, for outputs with at least 64 readers left (`ebd7846`).

Measured afresh, **simulated**: `experiments/drain.txt durability=adaptive`, 800 readers, 200 workers, calm time 627 s,
with `restore-for=64` and with restoring switched off. Medians of three seeds.

| event | | seconds | reads of the store | all requests, $ |
|---|---|---|---|---|
| `storm` | readers go to the store | 645 | 764,800 | 0.66 |
| | restored | 645 | 986 | 0.35 |
| `dry-pool` | readers go to the store | 917 | 2,563,200 | 1.38 |
| | restored | 844 | 3,476 | 0.35 |

The large query under `brief` makes 36,306 such reads. The threshold of 64 was not tuned.

## What is still weak
Restores are paced by the recovery budget, and an owner serves its queries in the order of their ids. If workers leave
faster than the budget can restore, the last queries in that order wait for all the others. ([Mended since](bugs/recovery/known-restores-by-id.md).)
