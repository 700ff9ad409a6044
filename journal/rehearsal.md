# A rehearsal of the largest query

## The questions
One machine cannot give 64 workers a core and a link each, so it cannot answer these:

1. How far over the ideal is a query of several rounds on 64 workers, under `largest-query`, with two slow workers and the loss of its owner? The aim is 1.15.
2. Where do those seconds go?
3. What do the machines deliver, and so how large must the full run be to last 40 minutes, read 15 TB and shuffle 5 TB?

The smallest rig that answers them is a quarter of the full one: 16 machines of four workers, 16 for the store, and two for the coordinators.

## Which rig
| | SeaweedFS, with SF1000 | **`bench/fleet`'s store, with copies of SF1** |
|---|---|---|
| Until the first query | 12 minutes, and 120 core-hours | No tables to make |
| Its best rate | Fell by a third during [an earlier run](largest-query.md), which cost more than the engine did | Served from memory |
| Deleted objects | Keep their disk space, so 64 machines were too few | Are freed at once |
| Latency | A local network's | A cloud's: 25 ms, and 200 ms at p99 |
| The machines need | 600 MB of Python's packages | Python alone |
| What it loses | | It is a stand-in. The join's key is an expression, so no Bloom filter is built. |

All bytes still cross the network, from machines of the store's own. [The manual](../docs/internals/large-fleet-rig.md#the-largest-query) has the commands.

## The outcome
**The query finished with the right answer in 680 s, which is 1.28 times the ideal** (1.22 counted from the notices). The aim is 1.15.
Each figure is one run of `20fc39e7`, on VMs whose traffic goes through tunnels on their own cores, and from which the hosts took a tenth of the time. Every scan read the same two files, with caches and shared scans off.
The store's best rate was 5.3 GB/s before and 5.9 after. The rig took 43 core-hours, and its first query began three minutes after the machines were asked for.

| 64 workers of one core | copies; scans | faults | seconds | over calm; the ideal | read, GB | shuffled as Arrow; as sent |
|---|---|---|---|---|---|---|
| A calm round | 250; 9 | | 166 | | 422 | 633; 154 |
| Three rounds | 250; 8, 9, 10 | 57 silent losses, 65 notices, 11 freezes, two slow workers, the owner | **680** | 1.37; 1.07 | 1,266 | 1,899; 512 |
| `wide`, twice | 100; 1 | | 33, 33 | | 23 | 236; 60 |
| | | `large-fleet` | 36, 37 | 1.09, 1.12; 1.01 | | |
| A round of many scans | 60; 63 | | 169 | | 693 | 153; 58 |

So `wide` took 1.08 and 1.11 times the ideal, where the aim is 1.05. Its churn began with the query, so fewer workers had a notice than in a steady state.
Calm, the three rounds would take 498 s. That is calculated: they were not run calm.

## The timeline
| seconds | what | calm | read back and saved, MB/s |
|---|---|---|---|
| 0 to 45 | All three rounds' `orders`. The slow workers are set aside at 6 and 14 s. | 39 | 70; 100 |
| 45 to 145 | Scans, at 3.2 to 4.5 GB/s. Calm they reach 5.0. | 78 | 170; 740 |
| 145 to 233 | Join and window | 65 | 290; 230 |
| 233 to 361 | Scans. The storm begins at 240. The owner vanishes at 330, and its successor runs at 334. | 88 | 310; 660 |
| 361 to 460 | Join and window | 65 | 220; 310 |
| 460 to 568 | Scans | 98 | 230; 570 |
| 568 to 654 | Join and window | 65 | 230; 140 |
| 654 to 680 | The last aggregate | 0.5 | |

No restore failed for good, and no saved output was given up. No disk had under 9 GB left, and the owner needed 566 MB.

## Where the 147 s over the ideal went
| | seconds | |
|---|---|---|
| Joins and windows | 64 | Each silent loss during a window stops the fleet for 2 to 7 s, where the aim is 1. About 55 join outputs are made again, which cannot be cut, and first the lost parts of their inputs. The longest stalls were those in which idle links saved 0.7 to 1.3 GB/s, on a store that the rebuilds needed. We do not know that this is the cause. |
| Scans | 57 | 300 GB were saved, and each byte crosses the store's machines three times. Those were 77% busy. Also, `orders` is cheap to make and is not saved, so each loss made its part of all later rounds' again: about 3,000 attempts. |
| The end | 26 | A worker vanished with the last ten outputs of a volatile stage. **The owner waited 10 s for it**, and then made them again, during another loss. |

## What was mended
None of this has run on the rig again.

| what the rig showed | cause | now |
|---|---|---|
| That wait of 10 s | A successor counted all of the earlier owner's work as resting on every choice, even on its own. | Only on those that it inherited. `choice-after-a-takeover.txt` ends within 4 s of the loss, and did not before. |
| In the calm round a sound worker stayed aside for 88 s, until the fleet was idle. | The panel's links counted with their traffic. A worker that is set aside has none, and its probe gets only what busy partners can spare. | Its probe is compared with their probes. In `well-again-on-full-links.txt` it is back in 8 of 8 seeds, and was in none of 5. |
| It was set aside for receiving slowly, and then its outputs were made again: 170 attempts. | Both directions had to reach the threshold of a cure, so it was next blamed for its sending. | Only the one that was slow |
| The thin link was found after 14 s | See [slow but alive](slow-but-alive.md#finding-it-sooner) | |

We first took the greater of a panelist's probe and its traffic as the standard. That left the worker aside in 4 of 5 seeds.
Sound workers are still set aside now and then, and were nine times in the long run: seven times for their link, and twice for the store.

## What was tried in the simulator, and not kept
`wide.txt` on 64 workers takes 47.4 s calm and 59.8 under `large-fleet`, which is far gloomier than the rig. Each figure is the median of six seeds.

| | calm | `large-fleet` |
|---|---|---|
| Cut the tasks of any stage's last, part-filled round into pieces, to even out the holders | | 59.0 |
| No cheap save begins in a drain while the worker is being read | 47.4 | 58.0 |
| That, and the premium is not spent meanwhile either | 43.5 | 56.2 |
| No saves at all (`durability=lineage`) | 43.5 | 52.4 |

So [uneven holders](exchange.md#what-is-left) are not the cause, as we had thought: 61 calm workers take 48.9 s. Uploads are half of it. A simulated reader waits for the slowest of each
eighth of its holders, so one upload holds up all. The real calm round saved 150 to 250 MB/s beside its join with no such stall, so we did not trade safety for the model's gain.

## The full run
These are calculated from the figures above, for a rig that delivers four times as much.

| | |
|---|---|
| Machines | 64 of 4 cores for 256 workers; 64 of 3 for the store, so that saves take nothing from scans; two of 8 for the coordinators. That is 464 cores. |
| The calm round | `--copies 750 --largest 63`: about 9 minutes |
| The query | `--copies 750 --largest 61 62 63 64`: 36 minutes calm, and about 40 under its faults. It reads 34 TB and shuffles 7.6 TB. |
| In all | About 60 minutes and 460 core-hours, or 580 if the query takes its full 55 minutes |

The rig reads so fast that 15 TB would take only 17 minutes. Choose the number of rounds after the calm one, so that together they take 36 minutes or more.
The losses come no more often than in the rehearsal, and shuffles are a seventh of the time in place of two fifths. That alone should bring the ratio to about 1.1.

**The risk is small blocks.** A round has 48,000 scan tasks, and probably 16,384 partitions. In the round of many scans, small blocks nearly doubled the bytes that the join fetched, and it took 1.5 times as long.
That is why there are 750 copies and not 1,000: the disks might not hold more. If the calm round leaves under 4 GB on a disk, or its owner falls behind, use six rounds of about 40 scans.
