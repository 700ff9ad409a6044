# Stopping a task in the middle of a step

## The problem
A task is a future, and was stopped by dropping it. Its memory was judged between polls. An adversary's check showed that
one poll can be anything. After the cancel of a join on a column with seven values, another user's 0.04 s query waited 48 s;
after that of a running median, over 120 s. And `array_agg(x) OVER (PARTITION BY mode)` killed 14 to 108 workers of a fleet
of four: it asks for 5.4 TB in one call.

The loops and the allocations are mostly DataFusion's and Arrow's, so a list of places to check would never be complete.

## Options
Only the last was built.

| option | |
|---|---|
| Checks and size limits in each operator and function | What we had: a limit on a function's result, another on the steps of lambdas. Each search found the next gap, and the limit on lambdas refused honest work. |
| A process for each query | Contains everything, crashes too. But caches, broadcasts and outputs would cross a process boundary, and tasks last milliseconds. |
| Unwind out of the allocator | Undefined: the compiler assumes that allocating never unwinds. |
| Park the thread in the allocator | Leaks all that the task holds, which is the very thing that is short. |
| **The allocator returns null, and the handler of that failure unwinds** | Defined, frees everything, and covers all code that allocates. Databend limits memory in the same way. |

The price is `set_alloc_error_hook`, which is not stable. `.cargo/config.toml` allows it to one small crate, on a stable
compiler. A build without that file warns, and refuses nothing.

## What was built
Each step runs in a *scope*. Three things end it:

1. **A check** in our own loops: for each row of a function, each frame of a window, each 4 million keys of a sort.
2. **The allocator**, once a stopped scope has allocated 16 MiB more. The grace matters: cancels are routine, and unwinding at
   just any allocation would sooner or later leave a shared cache half updated.
3. **Starvation.** We believed that the first two were enough, until we tried `1[01]{900}[^01]` on 20 MB of random bits. The
   search allocates nothing, and took a whole core for as long as we watched. `LIKE` did the same. Now, 250 ms after a cancel,
   a signal puts such a thread to sleep over and over: it used 0.28 CPU seconds in the first second, and 0.08 in the next three.
   It keeps its memory until it ends.

The same allocator counts what a scope holds, to within a MiB and in the middle of a step. A task beyond its share whose
request would take the process past `--memory` waits 0.3 s for caches and outputs to give way, and is then refused. The
query above now fails in 5 s and kills no worker, even where `--memory` is the whole machine.

The error is `MEMORY_LIMIT_EXCEEDED`, and not retryable, unless other queries held a quarter of the worker's memory for tasks.

Coordinators use scopes too, for parsing, binding and optimizing (30 s, 512 MiB), and for a page as JSON.

## Mistakes
- We put DataFusion's yielding operator above each join, sort and window. It takes its part of the turn *before* it asks its
  input, and our turn has eight parts, so a plan with nine of them spun for ever. TPC-H passed; a test of a deep plan, written
  for another reason, hung. Ours counts a batch after it has got it.
- Parquet's decoder runs under `catch_unwind`, which turns a panic into `CORRUPT_FILE`. It would have reported an interrupt
  so, to every task that waited for the same bytes. We found that by reading.

## Searches that stop
Starvation left a search its memory for hours, so searches are now stopped. The `regex` crate has no callback, and we weighed three ways round that:

| option | |
|---|---|
| Search in windows | Works only for a pattern whose matches have a bounded length. Not built. |
| Jump out of the signal handler, or fork for each search | The first is undefined and may leave the allocator locked. The second costs more than most searches. Not built. |
| **A search of our own, for long texts only** | Built, on the crate's own NFA. |

A text is long if its bytes times the pattern's positions pass 2^24, which for an ordinary pattern is about a megabyte. Shorter ones
go to the crate as before. For a long one the crate's lazy DFA goes first, told to give up unless it takes a fixed time for each byte, and
then Pike's VM, with a check at each byte. 1,500 random patterns give the same matches and groups as the crate. `LIKE` stays Arrow's if its pattern
is a constant of at most 256 bytes with at most eight `_` after a `%`, and is otherwise a loop of ours.

## Planning
A submission runs in a task of its own, so that a client that hangs up cannot stop it between the ledger and the scheduler. That also
kept a cancel from it. We did not make a hang-up stop it: a client whose timeout is shorter than the planning would never be accepted.
Instead a `DELETE` that finds no query tells every coordinator. The planning of later stages runs in a scope too.

## Limits
No search is only starved any more, but a long loop in another crate would be. Cutting a plan
into stages, which grows with the table's files, can be cancelled but has no time limit of its own. Work that DataFusion hands to other
threads, as it does in writing spill files, is in no scope.
