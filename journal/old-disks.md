# Keeping an old disk of etcd from voting

## The problem
Raft takes each member's disk to have all that the member ever confirmed. One that starts on an old copy can form a quorum with a member that was merely away, and
[the two elect a leader that lacks confirmed queries](bugs/cluster/cluster-old-disk-votes.md). Those two disks are exactly those of a sound cluster at an earlier time, so only something outside etcd can tell.

## What was chosen
The store has the ledger's latest sequence number. `holdfast check-disk` runs before etcd, and compares that with the number in the member's write-ahead log.
It need not tell an old disk from one that lags: it keeps the running members that lack the number a minority, and Raft then elects none of them.
The rule is at the top of `crates/ledger/src/kv/etcd/disk_check.rs`.

## What was rejected
| a member starts only if | why not |
|---|---|
| The others have a quorum without it | No member would start after a power cut. It stays as the first rule, since it needs no store. |
| Its folder has the inode that it had | A volume's snapshot keeps inodes, and some file systems change them at each mount. |
| All members have compared their logs | It is exact, and needs no store. But with one machine dead, the restart of a second would keep etcd down. So it is [used where no member runs](#comparing-all-logs), and only for a time. |
| Its database has the number | The database lags behind the log after a kill, so a sound majority could look old. |
| It has the number, or sees a peer run | Two that lack it would start together beside that peer, and outvote it. The peer may also be the one that lags. |
| It has the number, or a peer says that it has it | A member that has restarted answers no client until it has a quorum. Hence the notes in the store. |
| It holds a slot, which is its own for good | This was built first. [A holder that never came up kept a sound majority down](bugs/cluster/cluster-stale-member-keeps-its-slot.md). |
| It holds a slot, which it renews at each check | One that keeps crashing would do the same. |
| It holds a slot, which ends after a time even while it runs | A peer that is frozen accepts connections too. If that is the current one, the two that lack the number would elect a leader. |

## Comparing all logs
The number is a second late, so a disk that lacks only that second passed. If no member runs, each check now leaves the term and index of its log's last entry in the store, and waits for the others'.
The majority whose logs end latest starts first. It has the longest log, and those in it that lag are a minority, so nothing more is needed: not even that the longest is seen to run.

A note may be left from an earlier start at the same number, so [it counts only once it changes](bugs/cluster/cluster-old-note-passes-an-old-disk.md), which a waiting check makes it do at each look.

After `--wait-for-all-seconds`, or beside a running member that has left no note, the number alone decides. So the restart of one member never waits, and a power cut that kills a machine for good costs five more minutes.
That time is a guess at how far apart machines boot.

## What it rests on
These hold where the logs could not be compared.

- The number follows a query by about a second. A copy of a disk from the last second before the quorum was lost passes for current. It does harm only if another member fell behind in that second too.
  If the cluster is quiet, that second lasts until the next change or sweep.
- While the store takes no writes, its number stands still, and disks from that time all pass.
- A member that lacks the number starts once one that has it runs. If that one fails before the two have met, and a third that lags is running unseen, the latter two can still elect a leader.
- A member that lacks the number starts within 15 s of its check, or else not in the very second or two in which the next one catches up.
- `--store` is not an old copy of the store, whose number stands still.
- A copy of a running machine, with its memory, is never checked.

In each case coordinators still [refuse a ledger that is behind](proof-of-a-rewind.md).

## The cost
A member that finds no quorum needs to read the store before it starts, and one that lags needs to write to it. So etcd's pods get the store's credentials, in their init container.
A start takes 2 s longer while a peer does not answer.
