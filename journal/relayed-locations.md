# Lists of locations spread through their readers

## The problem
Each reader of a shuffle must know each producer's winner and holder, and the owner sent that list to every reading worker: 140 MB for 2,500 of each, and 2.2 GB
for 10,000, over one link. Readers that start early come one at a time, each after a change, so the owner also made and compressed a new list for each of them.

## The options
| | verdict |
|---|---|
| Name holders by their place in a list of the fleet that workers keep | Not built. A sixth of the bytes, still quadratic, and one more list to keep in step. |
| Tell a reader only of its mergers | Not built. Mergers would then choose attempts, and lineage would have to know them. |
| Put the list in the store | Not built. 10,000 reads of one key take 2 s, and a shuffle would need the store. |
| **Readers pass the list on** | Chosen. It uses a broadcast's tree and route. |

## The design
A list is immutable and has a version. The owner sends a long one to 32 readers in each zone. Any other gets about 100 bytes that name the version and a relay.

- **Lists commute.** For each task the highest version counts. So a short patch need not wait for a long list that is on its way, and a list may come twice. A queue on the worker
  would have needed rules for a new owner, a failed relay and a broken session.
- **A late reader gets the lists that the others have**: the last whole one, and up to seven patches. A fresh list for each could not be passed on.
- **A relay that fails costs 0.5 s**, and the reader then asks the owner. At worst all do, which is the old cost. Each level waits 0.5 s longer than the one above,
  so a reader that turns to the owner still serves its children.
- A long list now has a checksum, since it names the winners.

## Numbers
**Simulated**, `experiments/wide-shuffle-requests.txt readers=2500`, three seeds. Launches are 20 MB of each figure.

| | before | after |
|---|---:|---:|
| The owner sends, MB | 177 | 25 |
| Requests between workers | 249,949 | 254,885 |

## What it costs
A reader counts as blocked for the round trips in which its list is on the way, and a profile shows those as recovery.
Each reader still keeps an entry for each producer, as it reads a block of each.
