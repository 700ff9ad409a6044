# A lost worker's tasks are made again in pieces

## The problem
Every reader of a shuffle needs every producer. At SF1000 each silent loss stopped 64 workers for 5 to 10 s, and
[placing rebuilds by measured speed](measured-speeds.md) had gained nothing. The profiles and traffic of `scripts/bench shuffle-churn` showed where the seconds go:

| cause | seconds |
|---|---|
| Until the owner suspects the worker | 1.0 to 1.2 |
| Whole tasks are rebuilt on 3 to 12 workers. The stages overlap, so this is not one task's time for each, as we had thought. | 2.3 to 3.3 |
| A worker with a notice fills its link with uploads, and every rebuild and reader waits on that link | About 3 for a loss that meets a drain |
| The end of each stage, also when calm | Up to 1.8 |

## The changes
1. **Readers report silence.** A request that hears nothing for 0.3 s is reported, and goes on. The owner suspects the holder if it too has heard nothing for 0.6 s.
   Its patch then sends readers to the store or has them wait, which frees their cores and places.
2. **Pieces.** The planner fixes one cut for each task, in the log. Since there is only one, pieces of any two owners or attempts fit together. Readers are told of a
   task's pieces only when all exist, and their digests add up to the whole's. A reader changes over between partitions, and otherwise starts again.
3. **A drain's uploads give way** to readers, for the first third of a notice that has time to spare.
4. **What cannot be saved is reported at the notice.** The owner makes it again at once if its readers will outlast the deadline, and otherwise only in the last 7 s.
5. **Wide rows get more partitions.** The benchmark's shuffles had 32 partitions for 32 tasks, since every text was guessed at 24 bytes. None of those tasks could be cut.

## What each gains
**Simulated**, under `large-fleet`, in seconds: medians of 12 to 16, 4 and 8 seeds. Calm runs take 19.9, 42.5 and 12.1. The middle column loses a quarter of
its fleet, and its seeds differ by 20 s or more.

| | `shuffle-churn.txt` | `wide.txt`, 16 workers | `wide.txt`, 64 workers |
|---|---|---|---|
| None | 24.8 | 82.3 | 16.9 |
| Reported silence alone | 23.8 | 79.7 | 16.7 |
| Pieces alone, cut whenever a slot would be idle | 24.9 | 95.1 | 16.1 |
| Both | 24.2 | 86.2 | 15.6 |
| Both, without racing late pieces | 24.2 | 84.7 | 15.6 |
| Both, and drains give way | 22.8 | 86.2 | 15.4 |
| That, and all that is doomed is made again at the notice | 22.8 | 108 | 15.4 |
| Drains give way; tasks are cut only if half of the slots would be idle | 23.2 | 81.6 | 15.4 |
| That, with change 4, saving what fits | 23.2 | 79.1 | 15.4 |
| That, with change 4, saving nothing unless all fits | 23.2 | 70.8 | 15.4 |
| As landed: also cut if half of the links would be idle, and with stages that overlap (calm: 17.6, not run, 11.2) | 20.7 | 76.6 | 14.2 |

That is 1.08 and 1.24 times the ideal in the first and last columns, where the targets are 1.03 and 1.10. Pieces gain most where tasks are long: in `scenarios/pieces.txt` a rebuild
of 16 s takes 2. Racing gains nothing here. It stays for a piece that lands on a stalled worker, since stealing leaves pieces alone.

**Real processes**, one run each, on a machine that was overloaded by other work:

| build | calm; churned, s | over the ideal | longest standstill, s |
|---|---|---|---|
| Before, twice | 30.5; 44.8 and 25.8; 34.3 | 1.28 and 1.17 | 6.5 and 1.8 |
| Pieces alone, unoptimized, with four workers starved of CPU | 28.2; 68.3 | 2.09 | 8.6 |
| Changes 1, 2 and 5 | 21.5; 34.7 | 1.42 | 2.5 |
| All five and overlapping stages, unoptimized; seeds 1 and 2 | 25.7; 28.0 and 24.4; 27.7 | 0.98 and 1.03 | 1.3 and 1.0 |

The last two calm runs were slowed by a load of 150 to 250, which flatters their ratios. Against a calm 21.5 s both would be 1.17.

## A second copy, or none
Both kinds of copy go to the store. One before readers start is `--durability write-through`, which stays as a setting. One while they start is
commit `130ea7d7`, which `88110641` removed. Rebuilding in pieces came with `13b8def9`. A copy on a peer was not built again: it leaves through the same link, and
[lost for that reason before](short-notices.md).

| calm; under `large-fleet`, s | no copy | while readers start | before they start |
|---|---|---|---|
| `shuffle-churn.txt`, simulated | **20.0; 22.3** | 23.8; 27.3 | 30.8; 32.6 |
| `wide.txt` on 64 workers, simulated | **12.1; 15.4** | 17.6; 19.7 | 21.5; 22.5 |
| `shuffle-churn`, real, with changes 1, 2 and 5 | **21.5; 34.7** | not run | 42.1; 50.1 |

A copy makes the ratio to calm look good, by making calm slow. A loss costs one worker's share of the work, and a copy costs every worker's link the shuffle once more.
So there is no copy, except of the outputs for which [the measured risk](insurance.md) says that it pays.

## Wrong guesses
- **That pieces always help.** Where whole rebuilds fill the links, pieces gain nothing, and runs got slower.
- **That a doomed output should always be made again at the notice.** Most would have been read in time. And each rebuild made spare inputs on other leavers needed, which doomed those too: 865 outputs against 102.
- **That a task may have any number of pieces.** One that kills its worker then killed eight at a time. It now has no more pieces than its stage has tasks.
- Seed 342 of the sick sweep was said to break `RightBlame`. It does not on `32a1daa5`, nor with `--writes`, `--zones` or `--uneven`.

## A loss near the end
Seed 1 of `shuffle-churn` [once took 1.85 times the ideal](redesigns-timed.md), and stood still for 3.3 s. That run's events were not kept. Two more runs of it gave 1.04 and 1.03,
with 0.5 and 1.3 s, on a busy machine that slowed the calm runs to 21 s. So the 1.85 is still unexplained.

With links 12% faster, calm took 19.3 s as it had then, and the run stood still for 2.3 s, at 1.01 times the ideal. Its second loss comes at 18 s, when the last stage is nearly done and nothing else is left to run.
The lost worker held outputs of all four stages, and each stage's rebuild needs the one before:

| suspected | stage 0 is whole again | stage 1 | stage 2 | stage 3 |
|---|---|---|---|---|
| 18.7 s | 19.4 | 20.0 | 20.9 | 21.4 |

So a standstill is 0.7 s, and about as much again for each stage whose outputs are unsaved. Only saving a stage would shorten the chain, and that lost above.

Racing a piece after 0.5 s made no difference to the medians of `shuffle-churn.txt` (20.9 s, 16 seeds), and under 1% to those of `wide.txt`. A piece now waits 5 s, as a whole task does.
Making doomed outputs again from the notice gains no time there either, but it spares readers a wait in `scenarios/long-notice.txt`, and stays.

## What is left
- A task with one range of hashes cannot be cut, which is the usual case beyond 4,096 partitions. Nor can one of a co-located join, of a sort by ranges or of a volatile stage.
- A piece makes all its partitions, though readers fetch only those that they lack. Leaving out the others would save no input, and a later loss could need them.
- The owner starts no further readers while those under way wait, so links idle at the end of a rebuild.
- The loss of a tiny last output still reaches back through every stage, if it comes before that output is saved. That cost 4 s in one run.
- Nothing here was run on many machines, nor simulated on 2,500 workers.
