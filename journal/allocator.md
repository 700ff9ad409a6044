# The allocator: keep freed memory, in huge pages

## The problem
Tasks last seconds, and each builds and frees hundreds of megabytes. An allocator that hands that back to the kernel makes
the next task fault it in again. One that never does makes `--memory` meaningless, because the kernel kills by resident
size and not by what is in use.

## The choice
A worker keeps all that it frees until the process reaches 90% of `--memory`, or has been idle for 10 s, and then gives it
all back at once (c1f8748). It asks for huge pages until it first comes near the limit. From then on it does without, because
one live byte keeps 2 MiB resident, until it has shrunk to a quarter.

The first allocator was mimalloc, and 5361f6d changed to jemalloc. No figures were kept from that comparison, so we claim
none. One thing now depends on jemalloc: its counters for each thread say which task holds the memory
([memory.md](memory.md)).

## What the settings are worth
The four ad hoc freight queries and the long one, on four workers of 4 GiB, in their second pass after a start. Two runs
each on a busy 32-core machine. The variable `_RJEM_MALLOC_CONF` overrides our settings.

| setting | page faults | processor seconds, user + system | largest worker, MiB |
|---|---|---|---|
| **ours** | 670, 875 | 37.8 + 4.0, 35.8 + 4.3 | 1,465, 1,584 |
| `thp:never` | 1,820,000, 1,810,000 | 43.1 + 9.8, 40.6 + 9.6 | 1,306, 1,457 |
| `narenas:32,oversize_threshold:8388608` | 3,000, 1,010 | 37.6 + 3.9, 34.9 + 2.8 | 1,503, 1,588 |

Huge pages save a fifth of the processor time, for a tenth more memory. Having only four arenas, none of them for large
blocks, made no difference that we can see here, where memory was plentiful.

Huge pages also made an idle worker 45 to 52 MiB, against a target of 50. They now stay off until the first task, and it
is 35 to 41.

## One arena
With 2 GiB a worker, a quarter of the wide query's CPU went to faulting pages in and giving them back. Each of the four
arenas kept its own peak resident, so the process reached 90% again and again, with far less than that in use.

| the wide query at SF10 on two workers of 4 cores and 2 GiB; one run each on a busy machine | page faults | system CPU s |
|---|---|---|
| Four arenas | 6,646,000 | 46 |
| Four, and any free extent may be split (`lg_extent_max_active_fit`) | 6,031,000 | 33 |
| Four, and a fifth for all blocks over 256 KiB | 5,531,000 | 31 |
| **One** | 1,828,000 | 17 |

So there is one arena for each 8 cores, and its small sizes have four locks each. What that costs a worker of many cores,
or a busy coordinator, was not measured.

## What it does not cure
A new worker must still touch its memory once. In a first pass, `perf` put 22% of the workers' time in the kernel's clearing
of pages, on a virtual machine. Touching it in advance would spare a replacement's first tasks, but then an idle worker
would take all of its limit, where it now takes under 50 MiB.
