# A query that others had crowded out of memory could fail with the final `MEMORY_LIMIT_EXCEEDED`
Kind: promise. State: fixed.

**Showed.** Once in 1,293 queries, on workers of 192 MiB under twelve clients and churn.

**Cause.** Only the last of a task's four failures decided the code, and other queries' tasks counted without the bytes that
had been fetched for them.

**Fix.** The error is the retryable `OUT_OF_MEMORY` if any of the four was for what others held. Each of their attempts
counts for 16 MiB more.

**Test.** `crates/scheduler/src/owner/query/graph/retries.rs::a_task_that_was_once_crowded_out_may_be_tried_again`
