# A worker's requests to one peer are not joined

## The problem
Each reading task asks each worker by itself. At SF1000 on 64 workers a reply has 700 KB. On 2,500 workers and 5 TB it would have
120 KB, 41 million times. On the terabyte rig, replies of 128 KiB carried 39% of the best rate, though that was with Python at both ends.

## What was tried
Commit `72ad8691`, taken out by the next. A small request of a long query waited a few milliseconds before it was sent. The worker's other
readers turned first to the peers for which a request was waiting, and all their wants went as one request.

24 workers of four slots shared four cores of a busy machine, and grouped 48 million distinct keys. Three runs each, alternating.
Every answer was right.

| wait | none | 5 ms | 25 ms |
|---|---|---|---|
| Replies of 64 KB: workers' CPU s outside their tasks | 4.0, 4.6, 5.4 | 3.9, 4.4, 4.5 | 3.8, 3.9, 4.7 |
| Their writes to sockets and files, thousands | 14 | 15 | 12 |
| Replies of 13 KB: CPU s outside their tasks | 6.7, 6.9, 7.3 | 7.3, 8.3, 8.4 | 7.9, 9.9, 10.6 |
| Their writes, thousands | 52 | 57 | 45 |

It gained nothing beyond the noise, and with the smallest replies it lost. Few requests were joined: with 23 peers, a reader has asked
them all before its neighbour starts. A fleet of thousands would join more, so this run alone does not settle it.

## Why it was taken out
The most that it could gain does settle it. From 4,400 requests to 22,000, the CPU time outside the tasks grew by about 2.5 s. So a request
costs at most 140 µs at both ends together, with the start of 768 more tasks counted in. The wide query spends 3 ms on each
120 KB that it shuffles. So requests would be under 5% of its CPU on the largest fleet, and four tasks that always joined theirs would save
under 4%. That is over loopback: a tunnel or TLS makes each packet dearer, and was not measured.

To do better, a worker would have to fetch for tasks that it has not started. That binds tasks to workers long before they run, and needs
300 MB for each. It was not built.
