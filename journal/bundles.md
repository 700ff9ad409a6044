# Many outputs in one object

## The problem
TPC-H at SF1000 on 64 workers made 19,853 writes to the store, which cost twice as much as its tasks' CPU. q06 made 913 of them for
0.2 MB. [Insurance](insurance.md) priced an upload by its bytes, so a tiny output was always a bargain. But a write costs as much as
1.2 s of a spot core, whatever its size.

## The options
| | verdict |
|---|---|
| Do not save what is worth less than a request | Not built. The tiny outputs of long scans are the very ones that are most worth saving. |
| One object for each stage and worker | Not built. That pass has over a hundred stages, which on 64 workers is still several times the target of 2,000. |
| List the outputs in the object's name | Not built. A file's name has 255 bytes, and a reader would have to be told all of it. |
| **One object for many outputs of a query, with a directory at its end** | Chosen. |

A *bundle* is saved outputs end to end, each with the bytes that it would have alone. So every block is still checked against its
attempt's name, and the winner rule is untouched. What changes is that a place cannot be guessed:

- The report, the log and the shuffle locations carry the place. A save in a bundle is worth a patch to the readers.
- A successor's listing reads each bundle's directory, 64 at a time. The collector does too, and deletes a bundle once all of it is released.
- A worker that has not heard its owner for 2 s saves each output under its own name, where readers and successors look unasked.
- So does one that is told to save again what the store has lost. A reader that fails in a bundle tries that name before it complains.

## When a bundle goes
It goes once 4% of the work in it, or the loss that is to be expected, pays for the request; or it is half a request's size; or it
has waited 15 s. A drain never waits, and bundles only what does not fit its 32 requests at once.

`tpch-terabyte.txt` replays the 22 real profiles. **Simulated**:

| | one request each | bundles | bundles that wait less under churn (chosen) |
|---|---|---|---|
| Calm: writes; seconds | 24,321; 566 | 1,444; 565 | 1,444; 565 |
| `harsh`, seed 0 | 27,526; 632 | 3,483; 657 | |
| `harsh`, seed 1 | 28,049; 628 | | 6,318; 628 |
| `harsh`, seed 2 | 27,435; 603 | | 5,714; 591 |

On two real workers, a slow scan saved 95 outputs in 95 writes before, and 53 in 2 writes now. The machine's load made the first run
twice as long.

The simulator makes 22% more writes than the real run did. My first limit on the wait was a tenth of a worker's expected life, which
never applied, and a third more outputs were made again under `harsh`. It is now a two-hundredth. In `one-loss.txt`, a vanished worker
costs the same with and without bundles: 24.7 s and 24.8 s, the medians of eight seeds.

A volatile stage of a query over 5 s old saved each output before reporting it, so the sum of doubles in the wide query made 8,192
requests of 4 KB. Outputs of up to 128 KiB now go in bundles, and the rest of them when the winners are chosen. In `wide-terabyte.txt` that took the writes from 8,771 to 2,012, in the same time.

## What it costs
On a calm fleet, a silent loss takes up to 15 s of one worker's small outputs with it, where it took 3 s. A bundle with outputs of two
stages stays in the store until the later one is released.

## The checks
`--sabotage bundle` gives every output of a bundle the place of the first. The simulator notices in 19 of 1,000 seeds with coinciding faults. On real processes the
readers refuse the blocks by their names, the outputs are made again, and the answer is right (`tests/faults/test_bundles.py`).
