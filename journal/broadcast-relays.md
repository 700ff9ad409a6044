# A broadcast spreads through its readers

## The problem
Every worker read a broadcast from the one that made it, so the time grew with the fleet. A join to 3 MB took 6 times as long on 200 workers as on 25, and
on 2,500 real workers 90% had the rows after 10 s and the last after 31 s ([where the time goes](where-the-time-goes.md)). The owner then took the waiting
tasks for stuck, and raced 199 of 200. Runtime filters are read in the same way.

## The design
The owner puts the readers of each zone in a tree, in the order of their first tasks, and a launch names the worker's ancestors (`owner/query/routes/tree.rs`).
A reader asks its parent for the next piece, and names the rest of the path and the holder. The parent answers from its copy, or fetches the piece once for all
who ask (`shuffle/read/relay.rs`). So a relay needs no orders, and may be asked before its own task has begun. Lineage and the reader's state machine are unchanged:
to them a piece came from its holder, or the holder failed.

| choice | why |
|---|---|
| Pieces of 1 MiB | All levels then send at once. For 3.3 MB over links of 50 MB/s, with three children: 0.4 s on 25 workers, 0.5 s on 200 and 0.6 s on 2,500. Whole copies would take 0.6, 1.0 and 1.4 s (both calculated). The price: a reader that is within a partition when the only copy is lost starts its attempt again. |
| A worker serves 8 MiB, and at least three children | A hop costs more than it saves for a tiny broadcast, which 63 workers still read from its holder. If many hold parts of it, there are more roots in proportion. A fleet with no more workers than roots takes the old path, and keeps no copies. |
| A late relay is raced by the next, after 1 s and then twice as long each time | One rule covers a frozen relay, a slow link and a relay that waits for its own parent. With a fixed wait, a slow holder would soon have the whole fleet at its door. A relay is avoided only if the next answered four times as fast. |
| Requests share a fetch only if as many relays are left on their paths | After a takeover two trees are in use, and A may read through B while B reads through A. Each wait is for a shorter path, so there is no cycle. |
| Copies count as outputs' memory, and are dropped first | Any can be fetched again. They also go with the query, or after 10 s without use. |

## Numbers
160 million facts joined to 3 MB, on workers of one slot with links of 50 MB/s. The median of three runs, once, on a machine with a load of 300 to 460.
The new build was unoptimized, so its tasks took six times the CPU, which hides part of any slope. [Release builds on 200 workers](known-slow-downs.md#the-broadcast) were timed later.

| | 25 workers | 100 workers | ratio |
|---|---:|---:|---:|
| `e79e07d1`, s | 2.3 | 7.2 | 3.1 |
| With relays, s | 2.4 | 2.4 | 1.0 |

## Beside it
- **A wait for peers no longer makes an attempt stuck if it reads a broadcast**, for up to 30 s, and while most of its stage has not finished.
  After that the reader's own link is the likelier cause, and racing is the cure.
  The table has both changes together. Excusing the readers of shuffles too failed two scenarios, in which they wait for a holder that is silent or gone:
  `holder-of-many-outputs-stays-slow.txt` made 6,200 requests to the store in place of 2,500, and one seed of `drain-cut-short.txt` stood still for 20 s.
  Why a race helps there was not traced.
- **The planner was left alone.** It weighs the bytes that the whole fleet takes in, which was wrong while one link carried them all. Now a link carries about three
  copies on any fleet, so a charge for the producers' links would only turn good broadcasts into shuffles.

## Not built
- **Putting the broadcast in the store at once.** There was no time to build both, so this choice rests on no measurement. It would add a write and two slow reads to each
  such join, and 2,500 readers would meet the request rate of one prefix.
- **The holder as a tracker**, which sends each reader on to an earlier one. It needs nothing of the owner, but still takes a request from every worker, and does not know who has a notice.
- **Relays in the simulator.** They came later, [with mergers](merged-shuffles.md).
- **Racing the holder.** If its own link is slow, the roots have nobody else to ask.
