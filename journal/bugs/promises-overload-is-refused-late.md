# Under heavy overload a coordinator accepts more queries than it can finish before their clients give up
Kind: hang. State: open.

**Found by** a benchmark of overload.

**Showed.** At ten times the bearable rate, [up to 883 tiles](../../docs/performance.md#overload) got neither a refusal nor a result in time (L7).

**Cause.** A coordinator refuses only once a call has waited 500 ms for etcd. By then it has let in five seconds of work.

**Fix.** [A queue of acceptances](../tiles-limits.md#overload) was built, and left out because it had not been tested under faults.

**Test.** None. It depends on the ratio of two rates, which a busy machine changes. `scripts/bench tiles-overload --duration 6 --patience 15` shows it in most runs.
