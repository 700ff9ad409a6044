# The coordinator's parts, and one setting for its memory

## The problem
`QueryService` had 39 public fields and `impl` blocks in 23 files, so any code could reach any state. It held the state of Trino's front end, and the collector
imported that front end. A coordinator's memory had four settings and 21 fixed sizes in five crates. All were made for 8 GiB, and on a smaller machine the manual
had the operator work out two of them. Both were found by reading, before upkeep and admission were to be built on them.

## The parts
| option | verdict |
|---|---|
| Make the fields private, and keep one type | Rust's privacy is by module, so the files below `service/` would still see everything. |
| Give each part only the handles that it uses | `Submissions` and `Recovery` each use most of the 18 shared ones. That is the same list many times over. |
| **One `NodeContext` of shared handles, and parts with private state** | Chosen. [ARCHITECTURE.md](../ARCHITECTURE.md#inside-a-coordinator) has their order, and a test holds it. |

A cancel called into submissions, to end a write that was only announced, and a submission calls a cancel. Ending such a write moved to `Queries`, so no two parts hold each other.
The collector needed Trino's front end only to audit statements that never started. Those are stored data and no part of the protocol, and are now `coordinator/held.rs`.

`NodeContext` is still wide. A field belongs there only if the driver, the collector or several parts use it.
A call now follows one more pointer, and takes the same locks and tasks as before. That was not timed by itself.

## The memory
| option | verdict |
|---|---|
| Pass each size to its cache's constructor | The fractions would be spread over five crates, and the cache of commits' manifests is a static. |
| One pool, from which caches borrow and which evicts across them | It would use memory best. But `moka` cannot be resized, and what is evicted would change. |
| **One table of fractions, and a total for the process** (`crates/memory`) | Chosen. At 8 GiB every size is what it was. A test adds up the limits and the caches: 8,088 MiB of 8,192. |

The default is the machine's or the container's memory, up to 8 GiB. All of a large machine would be wrong for `holdfast up`, whose nodes share one. It would also
give coordinators on unlike machines unlike limits, and then a query that one accepts may fit no successor.

Three sizes stay fixed, since they say what a statement may be, and not how many fit: 512 MiB to parse and optimize one, the memory for pages as JSON, and the buffers for requests' heads.
Caches that are bounded by a count of small entries stay too. So `--memory` is no hard limit: what is on its way to or from clients is bounded by itself, and comes on top.
The heartbeat's "short of memory" still goes by the machine, since it is the kernel that kills.

## Jobs wait for their first user
A job is to be a statement that the cluster submits to itself, under an id that makes it run once. No periodic work of today is a statement, so a `Job` could have
been reached by no test of a real cluster, and it was left to automatic upkeep. Reading `Submissions` for it showed what it will need:

- Clients choose ids from the same set. One that takes a job's id first blocks that job with `ID_CONFLICT`, so jobs need ids that clients are refused.
- A repeat is recognized by its user, session and text. Every coordinator must make the same text, so it cannot hold a time from a clock.
- Two coordinators may see two snapshots of a busy table in one period, and would make two ids. For one run a period, the id takes the snapshot that was current when the period began, or none.
- A failed query keeps its id, so the next try is the next period's.
- `Submissions::submit` takes a `Sender`, which only a request can make. The cluster needs one of its own, which the audit log can name.

## The types that bound a user's share stay five
They are two mechanisms with five rules. `Allowance` and `Places` make a caller wait at semaphores, one with a deadline and one in turns. `LiveMemory`, `LedgerQuota` and
`HeldQuota` refuse at once: by what is left free, by a count in the ledger, and by looking old charges up. What they have in common is a map from a user to an account, of about ten lines.
