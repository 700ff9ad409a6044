# A drain sends its data to the store, not to peers

## The question
A worker with a notice can upload its outputs or copy them to other workers. Spark copies to peers first. Our first guess
was the store, because "reclaims come by the pool": a peer that takes the copy may be the next to go.

## Both were built
Draining to peers is commit `182732f`, reverted in `91b948c`. The owner picks a worker outside any pool that is drying
up, and has it fetch the output from the leaving holder. It was built in the production scheduler and in the simulator.
The real worker's fetch was never written, so all these figures are **simulated**.

`experiments/drain.txt`: a 627 s query that shuffles 440 GB on 200 workers meets the event halfway through its scan.
Write-behind is off in both, so that the drain has everything to move. Medians of three seeds.

| event | target | seconds | outputs lost | tasks run again | GB moved | store requests, $ |
|---|---|---|---|---|---|---|
| `storm` | store | 646 | 0 | 0 | 30 up, 31 down | 0.02 |
| | peers | 645 | 0 | 0 | 31 | 0 |
| `dry-pool` within 60 s | store | 845 | 35 | 40 | 100 up, 105 down | 0.08 |
| | peers | 845 | 43 | 47 | 108 | 0 |
| `harsh` for 60 s | store | 637 | 170 | 200 | 30 up, 30 down | 0.02 |
| | peers | 637 | 184 | 214 | 32 | 0 |
| `brief` from then on | store | 686 | 86 | 112 | 26 up, 20 down | 0.02 |
| | peers | 686 | 88 | 115 | 31 | 0 |

## The guess was wrong
It is a tie. Peers move half the bytes, cost nothing, and lose only slightly more. Avoiding pools that are drying up is
enough to keep a copy from moving many times: in the dry pool, 108 GB moved where 100 had to. With all workers in one
pool, the storm took 646 s either way.

What costs time is in neither column: the workers that vanish without a notice, and the capacity that is gone.

## Why the store stays
- The losses without notice need write-behind ([durability.md](durability.md)), and that has to go to the store: a copy
  on a peer is reclaimed at the same rate as the first. With it, the `brief` row takes 635 s and loses no output, and a
  drain finds almost nothing left to move. In the large query's storm, 300 drains uploaded 38 outputs of 82,201.
- A saved output lets its inputs be released, and can be sealed under published pages. A copy on a peer does neither.
- Draining to peers would therefore be a second mechanism, for the last 0.1% of the bytes.

Peers would be the better choice with a slow or costly store and notices that are always honoured.

## A checker objected
With peers, the check that no task runs again while an earlier output would do had to be given an exception. Once a peer
has the copy, the owner forgets the one on the leaving worker, and so rebuilds it if that peer goes first. The checker
is right, and a finished version would have to track two holders. The exception is in the experiment's commit alone.
