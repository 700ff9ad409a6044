# Pricing insurance

All figures here are **simulated** unless they say otherwise. `experiments/wide.txt` is shaped like the wide query on real
machines: 27 GB scanned and 70 GB shuffled, on a store of 1.2 GB/s. It does not charge CPU time for an upload.

## The problem
On 16 VMs the wide query uploaded all of its 69 GB, which cost a calm run 9%, and 21% on 32. The rule had a constant for a
worker's life, 100 s, and a cap of 2 GiB on unsaved bytes at which tasks waited. In a calm hour none of that pays.

## The rule
Coordinators count losses and notices over worker-seconds, in the last two minutes and the last hour, and tell workers
the worse of the two. A fleet that has seen nothing is taken to lose a tenth of itself every ten minutes without a word.
A notice counts as a loss as far as a drain could not upload what is unsaved. An upload is priced at the rate that the
worker has been getting.

An output is saved if `age + workers of its stage × task time ≥ life × upload time / time to make it again`. The second term is
everybody else's wait for one rebuild. It is why 200 workers save a long query even when calm, and 16 do not.

Calm says little about the next minute, so a premium of 4% of the work is spent on the best bargains regardless. The cap is off by default.

| seconds, and GB uploaded | saving nothing | before | now |
|---|---|---|---|
| 16 workers, calm | 76.9 | 90.3, 69 GB | **77.6** (+0.9%), 20 GB |
| 32 workers, calm | 51.7 | 52.7, 33 GB | **52.3** (+1.2%), 22 GB |
| 16 workers, `harsh`, median of 9 | | 111 (96 to 138) | 103 (78 to 125) |
| 32 workers, `harsh`, median of 9 | | 88 (54 to 108) | 76 (62 to 112) |

After a calm hour, on 16 workers, with a draft whose premium was larger (27 GB): a `storm` took 89 s against 97 before, a
`dry-pool` 128 against 139, and one vanished worker 83 against 95. With the final rule and the later policy for slots, the storm took 86 s and the dry pool 112.

**Under `harsh` that is 1.3 times calm, and the target of 1.1 is missed.** It was 1.2 before only because calm was slower. What is left is
rebuilds: a notice of 2 to 6 s saves little of several gigabytes, and each lost layer costs every worker a task's length.

## When the store is the limit, save less
We expected timidity to be the cause of that, and multiplied the price of a loss. It got worse (`harsh`, medians of 15).

| a loss priced at | 16 workers | 32 workers | uploaded on 32 |
|---|---|---|---|
| the rule | 99.9 | 74.5 | 49 GB |
| twice that | 101 | 96.5 | 70 GB |
| four times | 105 | 96.4 | 73 GB |
| save everything | 109 | 97.8 | 73 GB |

Uploads take the store from the scans, rebuilds and restores that the query waits for. Pausing them while a worker has a blocked task
gained 1% here and lost 4% on the ten-minute query, so it was dropped. The rival, a copy on a peer in another pool, was **not built** for
write-behind. For drains it was, and tied ([drain-target.md](drain-target.md)).

Our first draft credited a fast store with up to 200 MB/s, and the calm mix then uploaded *more* than before, 2,373 GB against 1,822.
The rate now only ever lowers the estimate of 100 MB/s, and the mix uploads 1,625 GB.

## Few requests
A PUT costs as much as a second of a spot core, and a 62 MB output took ten. Parts are now a sixty-fourth of the worker's memory,
from 8 to 64 MiB. The ten-minute query's requests fell from $0.35 to $0.036, and the calm mix's from $1.74 to $0.35.

## Readers that wait for a restore
Every reader needs every producer, so all of them waited until the whole of a lost worker's data had been restored. They now go to the
store meanwhile, if the output has 512 KiB for each that runs. With the new pricing, blocked time under `harsh` is 6% of the slots on 16
workers (7% before) and 9% on 32 (28% before). The two changes were not measured apart. The rest waits for rebuilds.

## Deleting while the query runs
An owner that deleted by itself could be a zombie, deleting what its successor had adopted. So it only writes a release to the log, naming a
stage and the first attempt that is not covered. Successors refuse what it covers, and any collector deletes it. Nothing is released while
a choice is unsaved or a page unrecorded. The simulator deletes the moment that the entry is written. Its checker `deletion`
objects in 8 of 2,000 seeds if stages are released as soon as they have been read, and in none of 40,000 otherwise.

## The early warning
At first it only shortened the worker's expected life, to 20 s. On an overloaded machine its test then failed: the saves took 39 s to
come, as the rule allows when uploads are dear. A warned worker now saves all that is needed without asking the price.

Real machines later showed what `harsh` costs, and that uploads are dearer on a full link: [short-notices.md](short-notices.md). `wide.txt` has since been reshaped.
