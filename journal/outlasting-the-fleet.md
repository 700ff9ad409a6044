# A query that outlasts its workers

## The problem
Under `large-fleet`, one of 64 workers lasts about six minutes, and the customer's largest query runs for over thirty. `experiments/largest-query.txt` showed three things:

1. A saved output was restored whenever it lost its holder, though its readers were many minutes away. The query downloaded twice what it had saved, on the links that its scans needed.
2. A restore went to a worker chosen by hash, so what a worker held grew with its age. Every reader waits for the fullest holder, and no disk would have held so much.
3. All scans of a union ran before any of its joins, so all its shuffles were held at once.

## What each change gains
All figures are **simulated**. Except for the 2,500 workers, they are on 64 workers with half of the rig's cores, links and tasks. That keeps every duration, and halves the bytes. There is one seed, unless a range is given.

| | calm, s | `large-fleet`, s | GB read back | GB on the fullest worker: calm; churned |
|---|---|---|---|---|
| Restores start at once, with no limit on a worker's share | 1,857 | 2,623 | 1,428 | 18; 40 |
| They wait for their readers, and stop at 1.4 shares | 1,857 | 2,211 | 437 | 18; 19 |
| Also, large branches run in turn (three seeds) | 1,905 | 2,252 to 2,316 | 335 to 366 | 13; 11 to 21 |

The first row already chooses the emptiest free worker, so it flatters the old code. The two changes of the second row were not measured apart.
The ideal from the notices is 1.05, so the query is at 1.13 to 1.16 times that. Taking branches in turn costs 2 to 5%. It stays because the rig's disks hold 14 GB at this scale.

The first rule for turns could deadlock. Readers of a small branch filled every slot, a large branch got its turn, and a loss then blocked those readers. Their rebuild was postponed,
and the large branch had no slot. 3 of about 140 random unions hung in this way when lost workers were not replaced, and none of 337 when they were. Now the inputs of any attempt
that is under way never wait (`scenarios/postponed-branch-loses-an-input.txt`).

## What gained little
Each was tried on the second row, with saving priced at 0.3 of an idle link's cost, which gave 2,158 s.

| | s |
|---|---|
| A limit of 1.15 shares | 2,165 |
| Four restores at once on a worker, not two | 2,164 |
| Restores begin twice as early | 2,169 |
| A second reader starts for each that is blocked | 2,146 |

The last would double the readers' memory. The cheaper saving itself gains 2% here and 7% on the wide query, but lost 9% where store and peers share one thin link. Neither was kept.

## The wide query
`wide-terabyte.txt` now gives each worker separate rates for peers, store reads and store writes, as measured on the rig. It takes 119 s when calm, and 132 in a storm of notices, which is 1.11 times.
Under `large-fleet` it takes 185 s, **1.48 times the ideal, against a target of 1.10**.

| under `large-fleet` | s |
|---|---|
| As it is | 184 |
| Nothing is saved | 178 |
| Everything is saved before it is reported | 305 |
| Nothing is made again before a deadline | 178 |
| Two more readers start for each that is blocked | 178 |
| The join's tasks can be cut in four | 191 |

So tasks with one range of hashes still cannot be cut. A notice of 30 s saves under a fifth of what a worker holds, so two workers' outputs are lost every 12 s. Nearly half of the scans
and a fifth of the join run twice. Between losses the shuffle also moves 3.2 GB/s, not 5.5. Our guess is the fullest holder, since newcomers hold little. Placing tasks by what workers hold was not tried.

## 2,500 workers
This is one seed, recorded in `d44c3d8f`. `large-query.txt` shuffles 5 TB in 2,253 s when calm, and in 2,372 under `brief`. That is **1.02 times the ideal** from the notices, against a target of 1.10.
The same shuffle made by an eighth of the scans takes 460 and 546 s, which is 1.15 times. So the cost is mostly in the readers' one round of two minutes, and a long scan hides it.

## What is left
- The simulator has no limit on a worker's disk. A fast worker that lives long makes more than its share, and nothing stops it before its disk is full.
- A stage's readers are guessed to follow the next stage's end. If they do not, its outputs are restored too early.
