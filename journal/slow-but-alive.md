# A slow worker costs no more than a lost one

## The problem
With one worker of five on a link of 50 Mbit/s, analysts' mean latency was 7 to 21 times that with the worker gone. With 10% of its packets
lost it was 6 to 9.5 times, and with 30% of its CPU 5 to 6. It was never set aside: no probe tried a link's rate, a reader minded only silence, and
the probe of the cores acted below 25%. What the scheduler knew of a worker lay in five places, and each query learnt its speed afresh.

## What was built
Workers measure the work that they do, and report twice a second: CPU time for the time that attempts held a core, all their fetches together, and their
fetches from a random eight of their peers. Each coordinator keeps one record of each worker, with speeds as multiples of the fleet's median.
A speed under a half, or a reply that takes eight times the usual for its size, has the worker probed: first alone, then twice beside a panel.

| option | |
|---|---|
| Blame by the measurements alone | Not built. With one thin sender, all its readers seem to receive slowly, and a holder that everybody reads seems thin to each. |
| Report the slowest peers | Not built. In a large fleet a sound worker would be known only by its worst fetches. |
| Measure at the sender | Not built. A reply vanishes into the socket's buffer at once. |
| **Measurements give cause, and probes decide** | Chosen. A worker that is set aside does no work, so it needs probes anyway. |

A slow worker is set aside while all slow ones together could deliver a quarter of what the others do. Otherwise it is the last choice, and keeps the share of its slots that
matches its CPU time. The outputs of a slow sender stay, are saved or are made again, by an estimate of each.

| a holder's link turns thin (scenarios `slow-holder-*`) | to read them would take, calculated | what is done | the query takes |
|---|---|---|---|
| 400 MB, cheap to make | 64 s | made again | 9.2 s |
| A broadcast that took 60 s to make | up to 130 s | saved | 65.8 s |
| 60 MB that took 60 s to make | 10 s | nothing | 66.8 s |

Saving sends every byte over the thin link once, so it wins only for what is read several times. For a shuffle, making again wins.

## What we got wrong first
| first | what happened | now |
|---|---|---|
| A slow link counted as a slow worker | With half of a fleet on links a tenth as fast, all those were set aside, and a stage that needed only their cores was late | A link counts only against a worker that is the one slow one |
| Each direction had its own median | Of three workers, two received slowly, and the third was blamed for its sending: 2 of 500 uneven seeds | The lower median counts for both |
| All attempts of a slow link's worker were raced | Needless attempts, for tasks about to end | They are raced by their predicted end |
| A doubted link was probed without the cores | A throttled worker first seems slow to its readers. Its link passed, which put off the probe of its cores. | Both are probed |
| A slow worker had to reach the threshold of a cure with every resource | One whose link had mended stayed aside for over 10 s, for its CPU time on a crowded machine | Only with the resource that was slow |
| The test's query came in 140 replies of 25 KB | Unoptimized, it took 1.5 s with a thin link and without, so the link was found only by chance, once after 127 s | It comes in 6 replies, takes twice as long on that link, and the third query finds it |
| On crowded machines only a quarter of the CPU time counted as slow | 30% was found after 95 s, or never | A half counts, if the worker's tasks show it too |

## Measured
In the simulator (`experiments/slow-worker.txt`, the median of five seeds), analysts' mean latency over that with the worker gone:

| one of five workers has | in the first 5 s | after that |
|---|---|---|
| 50 Mbit/s each way; only outwards; only inwards | 2.4; 2.4; 2.1 | 0.98; 0.96; 1.09 |
| a lossy link | 3.0 | 1.04 |
| 30% of its CPU | 2.1 | 1.01 |

Real processes were measured only unoptimized, on a machine with a load of 60 to 150, with about five queries for each figure. Such a build is bound by its CPU, so
the thin link cost nothing before or after. A lossy link went from 1.6 to 1.05 times the worker being gone. With 30% of its CPU the worker was not set aside within 25 s, and
cost 1.1 both before and after. **An optimized build on a quiet machine has not been measured.**

## Finding it sooner
On real processes a thin or lossy link [still cost up to 3.1 times](redesigns-on-a-quiet-machine.md#a-worker-that-is-slow-but-alive) the worker being gone, in some runs. On a busy machine that script
showed the worker set aside after 5 to 12 s, and for good. So the cost is the backlog of those seconds, on a fleet that has little to spare.

In `experiments/slow-worker-at-peak.txt` these are analysts' mean seconds: the median of 15 seeds, and the worst.

| | thin link, first 5 s | after that | lossy link, first 5 s | after that |
|---|---|---|---|---|
| The worker is gone | 0.90; 1.28 | 0.89; 1.39 | | |
| Before | 2.41; 7.70 | 0.86; **2.09** | 2.49; 6.98 | 0.88; **2.08** |
| A probe's acquittal ends when the worker's work shows half the speed that it showed then | 2.41; 4.30 | 0.86; 1.53 | 2.49; 4.84 | 0.87; 1.51 |
| And two probes are enough if its work shows under a quarter of the usual rate | **1.49**; 4.36 | 0.88; 1.48 | **2.07**; 3.55 | 0.87; 1.39 |
| One probe for any slowness, and no acquittal lasts. Not kept: a pause of a second would set a worker aside. | 1.15; 3.56 | 0.89; 1.47 | 1.56; 2.86 | 0.88; 1.49 |

The bad seeds were those in which a false alarm came just before the fault: for 5 s after it, nothing could have the worker examined. **Real processes have not been timed with these changes.**

## Whose fault a failure is
The canvass, blame and appeal became one state machine for each stage (`scheduler/owner/attribution/mod.rs`). Before that, 33 rules were switched off one at a time, each under
about 60 scenarios of faults and three seeds. 20 were missed. Of the 13 that were not:

| rule | |
|---|---|
| Wait if all witnesses have lately been wrong, for a denial; the same for an overwritten file | Deleted. The owner's own look at the files covers both. |
| Take back a worker whose probe reads a file that the panel cannot | Deleted. It is asked for the task anyway, and taken back if that succeeds. |
| The owner's look at an overwritten file, and the short way to that; a cut stays doubted until both ends pass; late reports; a missed heartbeat; a new coordinator waits for its workers | Kept. They come from real processes, whose overwritten files and delays the simulator does not model. |
| Hangs that count like failures; more rounds for a common symptom; a peer's word that workers are missing; not asking a worker that is cut off | Kept, since no other rule covers them. They lack scenarios. |

## Limits
Finding a slow worker takes 2 to 6 s, and queries pay for that time. If half of the workers are slow, that is the fleet's speed. In a fleet of two, no link is blamed. A slow processor
shows in predictions, and in no probe. The disk is judged only by whether it answers within a second. A query that moves little never shows a thin link.
