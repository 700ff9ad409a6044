# Lists of locations spread through their readers

## The problem
Each reader of a shuffle must know each producer's winner and holder, and the owner sent that list to every reading worker: 140 MB for 2,500 of each, and 2.2 GB
for 10,000, over one link. Readers that start early come one at a time, each after a change, so the owner also made and compressed a new list for each of them.
On 2,500 real workers one shuffle of 140 GB took 117 s: its owner sent 30 to 55 MB/s for 75 s, fell behind, and suspected live workers 8,682 times.

## The options
| | verdict |
|---|---|
| Name holders by their place in a list of the fleet that workers keep | Not built. A sixth of the bytes, still quadratic, and one more list to keep in step. |
| Tell a reader only of its mergers | Not built. Mergers would then choose attempts, and lineage would have to know them. |
| Put the list in the store | Not built. 10,000 reads of one key take 2 s, and a shuffle would need the store. |
| **Readers pass the list on** | Chosen. It uses a broadcast's tree and route. |

## The design
A list is immutable and has a version. The owner sends each zone about 4,096 entries of it, and at least 32 copies. Any other reader gets about 100 bytes that name the version and a relay.

- **Lists commute.** For each task the highest version counts. So a short patch need not wait for a long list that is on its way, and a list may come twice. A queue on the worker
  would have needed rules for a new owner, a failed relay and a broken session.
- **A late reader gets the lists that the others have**: the last whole one, and up to seven patches. A fresh list for each could not be passed on.
- **A relay that fails costs 0.5 s**, and the reader then asks the owner. At worst all do, which is the old cost. Each level waits 0.5 s longer than the one above,
  so a reader that turns to the owner still serves its children.
- **Of over 64 readers, only those that still read get a patch.** The others get the lists again with their next task.
- A list that a worker passes on has a checksum, since it names the winners.

## Numbers
**Simulated**, `experiments/wide-shuffle-requests.txt readers=2500`, three seeds. Launches are 20 MB of each figure.

| | before | after |
|---|---:|---:|
| The owner sends, MB | 177 | 25 |
| Requests between workers | 249,949 | 254,885 |

With `experiments/wide-shuffle-silences.txt`, in which 400 of 2,500 workers freeze for 1.5 s each, one run of each:

| | the owner sends, MB | its CPU for suspicions and revivals, ms |
|---|---:|---:|
| Lists of over 128 entries are relayed | 244 | 173 |
| Shorter ones too, patches go only to readers at work, and outputs and attempts are indexed by worker | 111 | under 75 |

The scheduler's CPU stayed at 2.9 s for that query of 18 s. Most of it is passes of lineage and of speculation, which grow rarer as the owner gets busier.

A scan of eight tasks for each worker took the scheduler 8.3 s of CPU on 10,000 simulated workers and 1.7 on 2,500. Without a pass over all homes for each launch, it took 7.7 and 1.4.
So the ratio is 5.0 or 5.5, where the aim is 5. These are single runs on a crowded machine, whose noise is as large as the change.

## The last readers
The other real run took 56 s, where 400 workers took 31. Of one stage, 99% had ended after 21.5 s and the last after 37.6. Of the next, after 42 and 52.
Those readers were predicted to end within a second, since a worker's record has its rate and not its round trips. And a second attempt took 5 to 12 s on a fleet that was
idle: we think that is because its mergers had no copies, so each of its 64 requests waited for the slowest of 50 holders, four at a time.

| change | why |
|---|---|
| One of a stage's last twentieth is raced if, at its own pace, the rest of its input takes longer than a whole task should | A draft took such attempts back, and `lone-rebuild-from-the-store.txt` then read the store three times more. |
| A later attempt asks 19 mergers at once | Each reply may bring an eighth as much, so its memory has the same bound. |
| A task stays whole if its pieces' requests would cost over twice its work, or if the stage's pieces would outnumber both the slots and 2,048 | Each piece of a reader asks every holder. The run of 117 s cut 3,013 tasks, and launched 37,880 rebuilds. |

**These three follow from the profiles, and their gains are not measured.** The simulator shows neither cold mergers nor a reader that is slow for its round trips.

## What it costs
A reader counts as blocked for the round trips in which its list is on the way, and a profile shows those as recovery.
Each reader still keeps an entry for each producer, as it reads a block of each.
