# A backlog at etcd must not feed itself

## The problem
Every call to etcd was sent at once, and again every 400 ms for 4 s. Each poll by Trino's protocol read the ledger up to
three times, and so did each refusal. A refused statement of Trino's was tried again four times a second. So once etcd
was 400 ms behind, the work for each query grew by itself. `30fea0d4`, by `scripts/bench`:

| | calls to etcd for each tile done | what clients saw |
|---|---|---|
| `tiles-overload`, 128 clients that wait | 4.2 | 266 a second |
| The same, ten times that rate | 451 | 50 a second. A refusal took a median of 10 s. |
| `tiles`: 12,000 in 10 s | 50 | 5,296 failed |
| `tiles-outage quorum` | | 2,880 of 9,050 failed |
| `tiles-outage workers --outage 45` | | 172 of 7,760 failed |

**These figures, and those below, are single runs on 32 cores with a load average of 60 to 300 from other work.** Counts and
CPU times mean something. Rates and waits hardly do.

## What was built
1. **A window** (`retry/window.rs`): a limit on requests under way, by additive increase and multiplicative decrease, behind three
   priority queues. It does no I/O and knows nothing of etcd. Writes, lookups and scans each have one, since one usual latency does not fit all three.
2. **Joined calls** (`ledger/kv/etcd/batch.rs`). No timer gathers them: a batch is what queued while the last request was under way.
3. **A budget for repeats** (`retry/budget.rs`), which are sent only for a request that was refused or may be lost.
4. **Polls and refusals from memory**, and a bounded queue in which Trino's refused statements take turns.

Steps 1 to 3 together, without 4:

| for each tile done | `30fea0d4` | after |
|---|---|---|
| `tiles`: calls; revisions; CPU ms in etcd | 50; 3.9; 11.6 | 1.7; 0.72; 3.2 |
| `tiles-overload`, clients that wait: calls; revisions; CPU ms in etcd | 4.2; 3.0; 3.1 | 1.8; 1.1; 3.7 |
| At ten times that rate: calls; CPU ms in etcd; in coordinators | 451; 55; 93 | 3.6; 7.0; 19 |
| Share of the best rate that is kept | 19% | 35% |
| Failed in `tiles-outage quorum`; in `workers` | 2,880; 172 | 266; 0 |

Steps 1 to 3 were not measured apart. With clients that wait, etcd's CPU did not fall: that run did only 150 a second, so batches
were small, and the machine was busier. After steps 1 to 3 a tile under overload still cost the coordinators three times its usual CPU, which is what step 4 is for.
Step 4 is shown only by the counts of `tests/faults/test_ledger_overload.py`. That 90% of the best rate is kept, and that usual waits
are back within 10 s of a repair, has not been shown.

## What joining must respect
- etcd evaluates all nested conditions before it applies any write, so an append that is joined with its query's retirement would pass the fence.
  Writing calls are joined only if their keys and ranges are disjoint.
- Its quota counts only a transaction's own puts, and not nested ones. So a joined transaction carries a put in the branch that never runs.
  Calls that only delete are kept apart, since they must get through when etcd is full.
- A nested transaction goes through Raft even if it only reads. Reads are joined flat.

## Options that were rejected without building them
- **Repeat only when the member is wholly silent.** A follower that has forwarded a write to a dead leader answers everything else after the election,
  and says nothing of that write for 7 s. So a higher Raft term in any reply also counts as a possible loss.
- **Grow the window whenever latency is low.** On a quick etcd nothing would ever be joined. It grows only if calls have also waited 10 ms.
- **The HTTP API's status and 202 from the owner's memory.** Any coordinator may cancel a query or acknowledge a page without its owner, and a deposed owner does not
  know it yet. They still read the ledger, in joined calls. In Trino's protocol "ask again" promises nothing, so there memory is enough.
- **429 from memory for an id that the client chose.** It might have been accepted elsewhere. Proofs had a budget at first, and [now take turns](bugs/sharing/promises-flood-gets-503.md). An id that the
  coordinator made up needs no proof.

## What is left
- Each coordinator reads the keys of all live queries twice a second. That cost still grows with the backlog, up to `--max-queued`.
- While an owner cannot be asked, each client that waits for it reads the ledger ten times a second, though in joined calls.
- The catalog and the store have no window yet.
