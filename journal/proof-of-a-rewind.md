# What proves that a ledger has gone back in time

## The problem
A coordinator that concluded so marked the ledger, and nothing could take the mark away. Independent tests found four ways to a false mark, one of them
[with no more than a slow link](bugs/cluster/cluster-starts-condemn-a-sound-ledger.md). The guard had become a likelier way to lose every query than the restore that it guards against.

## What was chosen
| a coordinator sees | before | now |
|---|---|---|
| A key that it lost a race for is absent | condemned | It tries the next number. |
| One member of etcd has a lower revision | condemned | It asks the others. A majority condemns. |
| A member is a cluster of one | believed | Its replies are refused. |
| The store has a higher number under another cluster's id | condemned | It raises its own past it. A copy exits if its original then does the same. |
| Another ledger, or a restored one, has its ledger's address | condemned that ledger | It exits, and its writes are refused. |
| A mark is lower than it has seen, or the store has a higher number under its own id | condemned | condemned |

A mark that rests on proof has a second key. `holdfast adopt` lifts one without that key if the ledger is not behind its store, and any with `--accept-loss`.

## What was rejected
| idea | why not |
|---|---|
| Believe a member again once its revision is high enough | The coordinator's own writes would carry an old etcd past any revision. So the doubt stays until another member has answered. |
| Compare etcd's cluster id alone | `--force-new-cluster` keeps it. The list of members is asked for instead, once for each member and Raft term. |
| Ignore another cluster's number | Two ledgers would share a store for good, and collect each other's objects. |
| Have `adopt` put a challenge in the store, and wait for a running original | Every restore would wait over 10 s, and a paused original would still miss it. |
| Name the cluster's id in the mark | That stops one write of a woken coordinator. Its heartbeat would still [move the new ledger's clock](bugs/cluster/cluster-woken-coordinator-writes.md). |
| Refuse writes unless the identity was read in the last seconds | It fences by a clock, and adds reads when etcd is slowest. |
| Have a copy exit at the first higher number of its original | This was the first version. A coordinator that slept through a restore can write one such number as it wakes. |
| Ignore marks without proof | Some of them are true. |

## What it did
One stable coordinator served reads and `INSERT`s on three members of etcd and SeaweedFS, while 18 others were started and sent SIGTERM in a loop. Six of those had 0.3 s to etcd. Each build ran once, on four cores.

| build | outcome |
|---|---|
| `8a86cb85` | The ledger was condemned after 42 starts. |
| With this change, unoptimized | 1,008 starts, 127 of them on the slow link, and no refusal. All 444 queries kept their answers. |

That run also listed the store, copied it 30 s later, and restored it with a snapshot of etcd. Each of the 318 queries from before the backup had its answer, and one row of history.

## The cost
Each write to etcd compares one more key, and each write to a folder reads one more small file. A folder has no transactions, so a process that freezes between that read and its write
still makes the one write. A coordinator's first call to a member after an election takes one more round trip. None of this was timed.
