# What proves that a ledger has gone back in time

## The problem
A coordinator that concluded so marked the ledger, and nothing could take the mark away. Independent tests found four ways to a false mark, one of them
[with no more than a slow link](bugs/cluster-starts-condemn-a-sound-ledger.md). The guard had become a likelier way to lose every query than the restore that it guards against.

## What was chosen
| a coordinator sees | before | now |
|---|---|---|
| A key that it lost a race for is absent | condemned | It tries the next number. |
| One member of etcd has a lower revision | condemned | It asks the others. A majority condemns. |
| A member is a cluster of one | believed | Its replies are refused. |
| The store has a higher number under another cluster's id | condemned | The original raises its own past it, and the copy exits. |
| Another ledger, or a restored one, has its ledger's address | condemned that ledger | It exits, and its writes are refused. |
| A mark is lower than it has seen, or the store has a higher number under its own id | condemned | condemned |

A mark that rests on proof has a second key. `holdfast adopt` lifts one without that key if the ledger is not behind its store, and any with `--accept-loss`.

## What was considered and not built
| idea | why not |
|---|---|
| Believe a member again once its revision is high enough | The coordinator's own writes would carry an old etcd past any revision. So the doubt stays until another member has answered. |
| Compare etcd's cluster id alone | `--force-new-cluster` keeps it. The list of members is asked for instead, once for each member and Raft term. |
| Ignore another cluster's number | Two ledgers would share a store for good, and collect each other's objects. |
| Have `adopt` put a challenge in the store, and wait for a running original | Every restore would wait over 10 s, and a paused original would still miss it. |
| Name the cluster's id in the mark | That stops one write of a woken coordinator. Its heartbeat would still [move the new ledger's clock](bugs/cluster-woken-coordinator-writes.md). |
| Refuse writes unless the identity was read in the last seconds | It fences by a clock, and adds reads when etcd is slowest. |
| Ignore marks without proof | Some of them are true. |

## The cost
Each write to etcd compares one more key, and each write to a folder reads one more small file. A folder has no transactions, so a process that freezes between that read and its write
still makes the one write. A coordinator's first call to a member after an election takes one more round trip. None of this was timed.
