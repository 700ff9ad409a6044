# The ledger: a log for each query, fenced by position

## The problem
An accepted query must outlive its coordinator, and a coordinator that was only frozen must be unable to change it
afterwards. The same rule has to work on etcd and in a plain folder, without locks, because a frozen process would keep
its lock. And a write can time out without saying whether it happened.

## Options
Only the last was built. The others are argued, not measured.

| option | why not |
|---|---|
| An etcd lease or election for each owner | A lease ends by a clock, so every write needs a fencing check anyway. A folder has no leases. |
| One record for each query, rewritten by compare-and-swap (the first design) | Each batch of pages would rewrite the stages too, and etcd keeps every version until it is compacted. A folder has no compare-and-swap without a lock. After a timeout, a changed record does not say whose write it holds. |
| A record for each task | 80,000 writes for one large query. Workers know what they hold, and can be asked ([takeover.md](takeover.md)). |
| **An append-only log, each position created once** | Chosen. |

The only primitive is "create this key if it is absent": a transaction in etcd, `link(2)` in a folder. A takeover is a
record like any other, so it occupies the position that the old owner would write next, and the old owner is shut out
without anyone checking an epoch. A write of unknown outcome is sent again: finding the very same bytes there is
success. Because every request can be repeated, a slow member of etcd is not waited for; after 0.4 s the next is asked
as well.

## What it cost to get right
- **Deleting a log frees its positions.** A zombie could take position 3 of a query that ended an hour ago and believe
  itself the owner. So the key that replaces an ended log is a fence for every append, and outlasts the query as a
  tombstone.
- **An index of live queries could miss one.** So there is none beside the logs: record 0 is kept under `live/`, and
  listing that prefix is the index.
- **An empty member can come back as a cluster of one**, and would answer 404 for everything. Each coordinator fixes
  etcd's cluster id by majority at its start, and ignores any other (a26d1e2).

## What it costs
Entries that fall due while a record is on its way share the next one, so writes follow the number of planning steps and
not of tasks. For dashboard tiles that were spread over several tasks:

| tile | records before its page can be read | writes in all |
|---|---|---|
| A top-k, whose stages are all known at once (as are those of a one-task query) | 2: accepted; page and end | 3 |
| An aggregate | 3 | 4 |
| A join and an aggregate | 4 | 5 |

A result of up to 16 KiB travels in its last record and never touches the store. A tile takes 17 ms from submit to last
page, against DuckDB's 15 (median, quiet 32-core machine, three members of etcd, `scripts/bench small`). We considered
saving the aggregate's middle write by guessing its size, and left it: the target is 25 ms.

Sizes are in [docs/ledger.md](../docs/ledger.md). What waiting clients cost is in [overload.md](overload.md).
