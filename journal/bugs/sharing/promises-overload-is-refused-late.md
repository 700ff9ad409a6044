# Under heavy overload a coordinator accepts more queries than it can finish before their clients give up
Kind: hang. State: fixed.

**Found by** a benchmark of overload.

**Showed.** At ten times the bearable rate, [up to 883 tiles](../../figures-of-0.3.md#overload) got neither a refusal nor a result in time (L7).
With every process on the same four cores, 4,256 of 6,150 did.

**Cause.** A coordinator refuses only once a call has waited 500 ms for etcd, or a lane has had a queue for 15 s. The second is promised: a burst within 15 s is never
refused, up to `--max-queued`. And the benchmark's clients give up after 15 s, where `--longest-wait-seconds` lets a dashboard wait for 60.

**Fix.** Two shorter queues have failed. With [a queue of acceptances](../../tiles-limits.md#overload), 2,509 to 3,972 tiles were still given up. With `--max-queued 300`, on four
cores, 4,883 were: one run, on a busy machine. Dashboards count as running long before they count as queued.
And a statement by Trino's protocol that is refused is tried again for 20 s before its client hears of that, so refusing sooner does not reach it.

The first seconds of an overload cannot be told from a burst. So the promise that a burst of any size is accepted was given up: one may queue for 45 s, judged from its first
moment, and a lasting overload for 10 s of tiles ([the decision](../../admission-by-capacity.md)). The benchmark's clients, who give up after 15 s, can therefore still
lose tiles of an overload's first half minute, unless `--longest-wait-seconds` is 2 or less for dashboards.

**Test.** `tests/test_admission.py::test_a_burst_of_sixty_times_the_longest_wait_is_refused_in_part`, and the simulator's scenarios `overload-*.txt`.
