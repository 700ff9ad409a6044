# Each task that had waited 60 s for a shared build made its own copy, beyond the memory limit
Kind: crash. State: fixed.

**Found by** a run under a storm of losses, in which one worker held eight filters of 410 MB.

**Showed.** A broadcast or a runtime filter lacked a lost input for over a minute. Once that came, every waiting task built it, and a filter cannot be refused its memory.

**Cause.** The time limit was meant for a builder whose thread has crashed, but could not tell that from one that is blocked.

**Fix.** Tasks wait without a limit. When a thread crashes, the worker abandons the builds that are under way, and one waiter takes each over.

**Test.** `crates/exec/src/broadcast.rs::waiters_never_copy_a_blocked_build_and_one_takes_over_a_crashed_one`
