# One exchange for each stage, and repairs that end before the next loss

## The problem
Where an output is was known to a dozen files, and what a duplicate attempt may do to none. And on 16 real workers a long query
lost 208 of 1,412 s to the engine's own waiting: restores ran at a third of what the store gave, saves stood still while the links were
idle, and the pieces of one rebuild made 14,000 requests. On 64 workers each silent loss idled the fleet for 2 to 3 s.

## The exchange
`owner/query/exchange/` has a stage's winners, their copies, what readers are told, doomed outputs and the restores under way. Its header
has the rules for failed and duplicate attempts. Lineage asks whether a task is available, and tells it the demand. What spans stages stays outside,
and takes a view: the window of restores, refusals, the search of the store, choices and checkpoints.

## How it was measured
All times are **simulated**, under `large-fleet`, in seconds: means of four to six seeds, with standard errors of 1 to 2 s on 64 workers and 5 on 16.
One real run of `shuffle-churn` had the right answers, but its machine was too busy for its times to mean anything.

| name | script in `experiments/` | calm | ideal |
|---|---|---|---|
| wide, 64 | `wide.txt workers=64 "other=slots=1 bandwidth=50MB"` | 46.1, as on real machines | 48.4 |
| wide, 16 | `wide.txt` | 41.4 | 52 |
| long, 64 | `long-scan.txt workers=64 slots=1 bandwidth=50MB` | 217 | 228 |
| long, 16 | `long-scan.txt`; on a slow store, with `store-delay=300ms` | 213 | 266 |

The simulator is gloomier than the real 64 workers, which took 53 s for wide: four of those shared a link, so no single worker's was the limit.

## What each old rule gains
| switched off | wide, 64 | long, 64 | |
|---|---|---|---|
| Nothing | 80.1 | 246.0 | |
| Making lost spare outputs again ahead of need | 79.8 | 246.0 | **Deleted.** It gained nothing [when it came](late-losses.md) either. |
| A drain yields, for a third of its notice and only if all would fit | 80.9 | 245.8 | **Replaced**, below |
| Background saves stop for 8 s beside a blocked attempt | 79.8 | 245.0 | **Replaced**, below |
| Doomed outputs are made again early | 79.5 | 246.0 | Kept: [short notices](short-notices.md), and slow holders |
| The premium | 80.6 | 245.7 | Kept: a wave after calm makes 180 outputs again, not 20 |
| The surcharge on a full link | 78.4 | 249.8 | Kept |
| Gathering small saves | 78.2 | 246.7 | Kept: it saves requests |
| Restores wait for their readers | 80.1 | 245.7 | Kept: long on 16 takes 298 without it, not 282 |
| No holder gets over 1.4 shares | 80.1 | 245.2 | Kept, as are the links reserved for readers: see what failed |
| Readers of large outputs go to the store meanwhile | 80.0 | 246.3 | Kept: they are blocked a quarter longer without it |
| Restores for few readers of many small outputs | 80.1 | 246.0 | Kept: such readers may never finish |
| A dead worker's outputs are looked for in the store | 80.1 | 245.3 | Kept: it is for a worker that was cut off |

So on 64 workers hardly any rule about restores matters. Most are there so that a query ends at all when workers last a minute.

## A second round, by the scenarios
61 rules were switched off one by one, with one seed of each of about 215 scenarios. 38 broke a scenario. Among them are the congestion control and both gathering saves and sharing restores:
without any one of those, a query under heavy churn never ends. So the exchange and the health record do not replace them.

| broke no scenario | |
|---|---|
| Restores that begin early by their bytes and rate | **Deleted.** Without it and the next, long on 16 takes 285 s in place of 286; wide on 16, 70.8 in place of 70.1. |
| A second restore beside a late one | We deleted it, and took that back: seed 716 of `--mix coinciding` then failed a query whose restore had hung since a short outage. |
| The window of restores, their pause after a refusal, readers that go to the store meanwhile or leave a silent holder early, urgent bundles, the rest between requests to a merger, and placing by links | Kept. They save requests or round trips, or were made for what real machines showed. |
| Searching the store after a death or a late takeover, insuring choices, long tasks beside a stall, and others of that kind | Kept. Scenarios are not what tests them, and the seeds were not run without them. |

## What changed
| change | before | after |
|---|---|---|
| A drain leaves its link to readers for as long as they read. Only what is dear to make, or asked for, goes at full speed. | wide, 64: 79.2; on 16: 80.9 | **59.0**; 78.5 |
| The window of restores grows while they take under a second. What a running attempt waits for goes first. They begin early by their bytes and their rate. | long, 16: 282; on a slow store: 778 (539 to 1,169) | 285; **522** (469 to 609) |
| The order alone, in a draft | 292; 556 | 285; 497 |
| The earlier start alone, in a draft | 286; 528 | 286; 529 |
| A lost task stays whole if its pieces would make over 2,048 reads at the store | `lone-rebuild-from-the-store.txt`: 34,011 requests, 83 s | **3,111**, 69.5 s |
| Background saves give way only while the worker is being read | `saves-go-on-while-readers-wait.txt`: 1 output of 7 saved | 7 |

We expected stalls to be the cost on 64 workers. They were 8 of 33 s. The rest was a fleet at half speed: every reader waits for the slowest holder, some worker is
always draining, and its uploads took half of its link.

## What failed
| | result |
|---|---|
| One window for the whole query, with restores going to whoever holds least | Long on 16 took 533 s, and some runs failed: one worker's queue used up the window. |
| The same, also weighing what each worker is downloading | 294 to 315 s, and `restores-fill-the-links.txt` never ended. New workers last longest, and should get most. |
| A window that also shrinks below its first size when restores are slow | That scenario never ended either. Only a refusal shrinks it now. |
| Pricing a loss four times as high | Wide on 64 took 64.5 s in place of 80, because drains had less left to do, but long took 264 in place of 246. |
| A drain that is being read saves nothing cheap, in place of yielding | 57.9 against 59.0. It would also waste an idle link, which yielding measures. |
| Saving the middle of a chain of rebuilds, by the workers that its loss holds up | With a table that is shuffled twice, readers were blocked a third less, and the query took 104.2 s in place of 103.4: the uploads take the store from the scans. Weighed four times as much, wide took 66 in place of 59. **Not adopted.** |

## What is left
Wide on 64 takes 1.22 times the ideal, where the aim was 1.05. Two causes are known, and both lie in how stages are cut.
- A silent loss stalls its last shuffle for about 2.3 s, of which 1.4 are joins that have one partition and cannot be cut. With four it takes 54.8 s in place of 58.8.
  In `silent-loss.txt`, whose joins have four, a loss costs 0.5 s.
- 256 scans on 60 workers leave some with five outputs and others with four, and every join waits for those with five.

A drain that begins just before its readers do starts many uploads at once, and those are not slowed afterwards.
