# The exchange on 2,500 workers

## The questions
One machine holds only a few hundred workers, and by default an even shuffle is merged only from about 256 holders. So only real machines can say:

1. Do a broadcast join and a large shuffle take as long on 2,500 workers as on 400, on the same cores? Is the shuffle faster on four times the machines?
2. Does a burst of 12,000 tiles hold there, calm and with frozen workers and a lost coordinator? What do `brief` and a storm of notices cost?
3. What does a coordinator of 2,500 workers use?

The rig is [bench/fleet](../docs/internals/large-fleet-rig.md) on 100 VMs of 4 cores, with 4 or 25 workers of one core on each. Four coordinators and etcd's three members have VMs of their own.
Traffic runs through tunnels on the VMs' cores. There were three visits, each to other machines, for about 440 core-hours in all. The builds ran one after the other, not in turn.

| visit | builds | steal on workers' machines: median; most | answers |
|---|---|---|---|
| 1 | `20fc39e7` | 2 to 7%; 62% | 40,212 checked, none wrong |
| 2 | `e79e07d1`, `3a59b7d8` | 1 to 7%; 52% | **Not checked**: the client's records were over the size that could be fetched. No query failed in the phases below. |
| 3 | `e79e07d1`, `52cc7d28` | 1 to 7%; 55% | 78,223 checked, none wrong |

Visit 3 was to check the answers of the newest build, but an older binary was copied by mistake. `52cc7d28` has the lists that pass between readers, and lacks `9f6e229d` and `3a59b7d8`.

## An owner that collapsed
On the first visit the shuffle of 140 GB took 31 and 38 s on 400 workers, and **56 and 117 s** on 2,500. Its tasks need only 9 s of the fleet's CPU.

In the longer run the owner's VM lost half its time to the host. Each launch carried a list of 2,500 locations, so its scheduler was 90% busy and sent 30 to 55 MB/s.
It heard heartbeats late, and suspected live workers 8,682 times. That cut 3,013 tasks into pieces and launched 37,880 rebuilds, each with a list again. In the shorter run, the last 1% of the readers took 26 s.

The first guess was that merging is to blame, since it sends each byte twice. It was wrong: with merging off the query took 148 s, and a second run collapsed too.

These were changed together, so none has a figure of its own on real machines:
- Readers pass the list to each other, and the owner's work for a launch or a suspicion no longer grows with the fleet.
- A stage's last readers are raced by their own pace.
- **Suspicion adapts** (`owner/fleet/patience.rs`). Each worker that is heard after a missed heartbeat counts as a false alarm. When these pass 2% of the fleet, the silence that makes a worker suspect grows in proportion.
  To count the workers that are silent now would act sooner, but would also delay the repair of a real mass loss. In a test where 1,000 workers are heard every 2.5 s, 3,380 suspicions became none.
- A stable coordinator weighs a peer's unanswered queries by its latency. One peer had lost 64% of its time to the host, and bursts had a p95 of 1.0 s.

## The figures
Seconds, every run. Visit 2 unless marked.

| | `e79e07d1` | new | aim |
|---|---|---|---|
| Broadcast join: 400 workers; 2,500 | 3.6, 5.3, 9.5; 27, 37 | 1.2, 1.5, 2.7; 4.4, 4.6, 4.8 | |
| The medians' ratio | 6.0 | **3.0** | 1.2 |
| Shuffle: 400 workers; 2,500 | 28, 32; 64, 68 | 22, 23, 25; 30, 34, 45 | |
| The medians' ratio | 2.2 | **1.45** | 1.1 |
| The shuffle on 25 machines, over 100 | | 53, so **2.3** | 3.4 |
| A scan with an aggregate, as a fleet's first query: 400; 2,500 | 6.2; 4.3 | 6.2; 7.9 | |
| 12,000 tiles, calm: p95 | Visit 3: 0.32, 0.37 | 0.31, 0.28. Visit 3: 0.28, 0.26 | 0.5 |
| The same under `brief`, with 50 freezes and a lost coordinator | 0.51. Visit 3: 0.35 | 0.55, **1.73**. Visit 3: 0.58 | 0.75 |
| A coordinator at 30 tiles a second, cores | 0.46 to 0.60 | **0.20 to 0.28** | 0.2 |
| 2,500 workers at that rate, cores | 12. Visit 3: 14.7 | 17, just after large queries. Visit 3: 4.4 | |

- The old build's scan on 2,500 workers came after the same scan on 400, so its footers were known. The new build's was cold.
- In the burst of 1.73 s, both coordinators that were left had lost 40% of their time to the host. **Under faults the new build's bursts were no better than the old one's in any run.**
- On visit 3 the shuffle ran once under `brief`, with 25 freezes and 10 more silent losses. It took 63 s, and was right.

| p95 of 80 s of the mix on 2,500 workers | tiles | ad hoc | a shuffle of 56 GB |
|---|---|---|---|
| Calm | 0.41 | 4.8 | 20 |
| `brief` | 0.36 | 4.2 | 16 |
| 300 notices in 60 s | 0.39 | 5.0 | 16 |

Each is within 1.06 of calm, where the aims are 1.10 and 1.15. But it is one run of each, calm ran first, and there were only five or six long queries.

## What is left
- The machines were 60% busy in the shuffle, and a third of that was outside the workers. Each machine opened 800 connections a second, since small workers keep few open.
- About 5% of the workers were set aside at any time on the first visit. The simulator showed one cause: a worker whose first large replies are under way has no traffic to add to its probe.
  A link now also counts as well if its probe gets what the others' probes do. In `fleet-stays-for-a-shuffle.txt`, 9 of 20 seeds had set a sound worker aside, and now none of 60 does. That has not run on real machines.
- Why the broadcast takes three times as long on 2,500 workers was not sought.
