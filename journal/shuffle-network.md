# When to compress a shuffle

## The problem
"Compress only when it pays" first meant: when an output is bound for the store, when memory is short, or when
`--bandwidth` is set. Nobody sets that on a real fleet, so between real machines nothing was compressed, however slow
the network. Our benchmarks ran over loopback and could not show it.

## Options
| option | verdict |
|---|---|
| Never, or always | Each is wrong somewhere. They remain as `--compression never` and `always`. |
| Compress when a reader asks for it | The output would have other bytes on the wire than in the store, and a broadcast would be compressed for each reader. Not built. |
| Go by the interface's nominal speed | Virtual interfaces report nothing true. Not built. |
| **Go by the worker's own reads** | Chosen. |

A worker times each reply of 512 KiB or more from a peer, and keeps the best of the last minute. A read is slow when
either machine is busy, but is never faster than the link, so the best is the one to believe. LZ4 saved 29 bytes of a
lineitem row for 300 to 430 ns on a busy machine ([shuffle-format.md](shuffle-format.md)), which is 70 to 100 MB for a
second of a core. We put the line at 150 MB/s for each core, because sending costs processor time too. A worker that
listens on loopback never compresses for the network's sake, and one that has not measured yet always does: that is the
cheaper mistake.

The data has a say as well. A block stays plain unless LZ4 takes off a quarter, and after one such block the next 15 are
not tried.

## Does it decide well?
Five freight queries on four workers of two cores, each in a network namespace with a capped link. Two runs each on a
busy 32-core machine, where differences of a second are noise (`scripts/bench network`).

| link | never | always | **auto** |
|---|---|---|---|
| 100 Mbit/s | 14.6, 18.0 s; 192 MB | 11.2, 13.1 s; 154 MB | 10.4, 13.2 s; 153 MB |
| 1 Gbit/s | 7.9, 8.2 s; 186 MB | 8.2, 8.7 s; 153 MB | 8.2, 8.6 s; 154 MB |
| no cap | 9.4, 9.6 s; 186 MB | 8.9, 9.1 s; 153 MB | 8.2, 8.3 s; 161 MB |

On the slow link it chose rightly, and elsewhere the choice did not matter. Without a cap it still compressed most of
the time, for want of a fast sample. On an earlier build whose plans shuffled five times as much, it found one: it sent
945 MB, against 961 for `never` and 826 for `always`.

The lesson was that the choice is worth less than the bytes. These queries sent 961 MB at first. LZ4 alone made that
826, packing integers 658, and plans that avoid shuffles 186.

## Connections and threads
A reader has three requests to peers under way, or [16 while replies are small](speed-up.md), and four to the store.
Connections stay open to 64 peers, and any
other is closed after its reply. The 64 keep their places while they are used, since readers visit holders in a cycle
and the least recently used is the next one wanted. A test reads twice from 2,500 host names and counts the sockets that
are left. Threads follow a worker's cores and not the fleet: among 1,000 workers on a quiet machine, none had over 7
threads, or over 324 sockets after a storm (`scripts/bench crowd`).
