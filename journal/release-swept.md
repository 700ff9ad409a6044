# Version 0.3 against fresh seeds, old reproductions and Trino's statements

Three checks were run on the release build of `953f9e3b`, apart from the writing of its code. They found no lost data, no wrong answer and no new bug.
[A smaller repeat](#the-repeat) covers `b14c1d34`. The six cores were shared with builds and other tests, and each reproduction had a network namespace with only loopback.

| check | result |
|---|---|
| 119,900 fresh seeds, 2,120 simulated hours | None broke a promise. |
| 192 reproductions of earlier bugs | None shows its bug. Thirteen needed [a second run](#reproductions-that-ran-twice). |
| The 103 of them for lost data, wrong answers, wrong outcomes, access and others' tables, with reuse on | None shows its bug. |
| Trino's 8,231 statements | 7,790 the same, 110 left open by SQL, 328 refused by name, no other error, 3 different |
| The same with `--distribute` | 7,789, 111, 328, none, and the same 3 |

The three are the right and full joins with `LATERAL` in which [we follow the standard](../docs/sql.md#where-the-answer-differs).

## Seeds
There are two ranges, from 1,300,000,000 and from 1,350,000,000. The options below are numbered from 0, and the seeds of number n begin n million into each range.
Each range has half of the count.

| n | options of `fuzz` | seeds |
|---|---|---:|
| 0 | None | 24,000 |
| 1, 2 | `--writes --row-changes`; `--writes` | 14,400; 12,000 |
| 3, 4 | `--mix coinciding`; `--mix sick` | 9,600; 7,200 |
| 5, 6 | `--writes --restores`; `--writes --cut-off` | 7,200; 4,800 |
| 7, 8 | `--mix coinciding --writes --row-changes`; `--mix sick --writes` | 4,800 each |
| 9 | `--long-after-ms 0` | 4,800 |
| 10, 11 | `--unread-bytes 2097152`, without and with `--late-readers` | 3,600 each |
| 12, 13 | `--zones`; `--mix coinciding --zones` | 4,800; 2,400 |
| 14 to 16 | `--cut-off`; `--uneven`; `--queries-at-once 2` | 3,600; 4,800; 2,400 |
| 17, 18 | `--mix crowded`, without and with `--zones` | 880; 220 |

[Earlier sweeps](simulator.md#sweeps) had 500,000 seeds, and about one in 100,000 failed. So this smaller one does not show that such failures have become rarer.

## Reproductions
They come from outside checks of `6e38e5b` (181) and of `30fea0d4` (12), and are not in this repository. A name such as `known/01` is also how its entry in [the bugs](bugs/README.md) begins.
Their checks were left alone, and reuse was off unless the table says otherwise. Their set-up was changed in three ways:

| change | why |
|---|---|
| `holdfast init` runs before a warehouse's first coordinator. | No node begins a warehouse any more. |
| `writes/10` gives each of its warehouses a catalog of another name. | [One name for several is refused](bugs/writes/writes-10-warehouse-log-gap.md). |
| `_DeleteManifestWriter` has lost its underscore. | The harness renamed it. |

`writes/33` passes because a late request is no longer reported as `complete`. [Its late effect remains](bugs/writes-33-late-views-and-schemas.md), as a limit of the REST protocol.

### Reproductions that ran twice
| which | the first run | the second |
|---|---|---|
| `tables/00`, `03`, `04` | No verdict: the renamed class | Passed |
| `writes/26`, `27`, `30`, `31`, `promises/13` | No verdict: SeaweedFS inherited the nodes' made-up keys, and refused unsigned requests. | Passed without them |
| `known/02`, `known/14`, `exec/11`, `promises/23` | No verdict: a control or the scene ran out of time, beside five other scripts and Trino. | Passed, three at once and without Trino |
| `known/01` | **Showed its bug**: 45 s after ten losses in a row the query still ran, and its worker had used 6 s of CPU. | Passed likewise, in 25 s |

A second run that passes proves little, so `known/01` was followed second by second. In three more runs the owner held back for 14 s with `waiting_for: recovery`, then
rebuilt everything, and the query ended after 22 to 23 s. Then the cluster was given one core, and six busy loops began there at the last loss. The back-off again ended after 14 s, but after 50 s the
query still ran, with `waiting_for: slots` and 5 s of CPU used. The first run had ended with `slots` too. The script takes a worker that gets under 15% of a core for an idle one,
and so cannot tell a starved worker from [the back-off that it looks for](bugs/recovery/known-01-backoff-outlasts-a-cascade.md).

## The repeat
On `b14c1d34`, 77,800 more seeds from 1,400,000,000 broke no promise, and none of the 192 reproductions showed its bug. Of Trino's statements, 7,900 were the same or left open,
328 refused and the same 3 different, with and without `--distribute`.

## Not run
- `promises/29`, which starts a node without keys for its bucket.
- The four randomized searches that came with the reproductions.
- The reproductions of crashes, hangs and other promises with reuse on, and any reproduction on etcd unless it starts one itself.
