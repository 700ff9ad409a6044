# A full store: large records, and a status that named the wrong wait

## Large records
A record of over 128 KiB lives in the store, so with the store full a wide query could not even be accepted.

| option | |
|---|---|
| Put the record inline after all | etcd takes 1.5 MiB at most. Worse, a writer knows its own record by its bytes, so a retry that chose the other place would fence itself. Not built. |
| Run on without writing | Breaks "write before acting". Not built. |
| **Keep the record as it is, and put its value in the ledger, in parts** | Built. The record names the value by checksum, and a reader looks in both places. |

It costs each read of a large value one more read of the ledger, and with a full store each large record waits 3 s. The overflow is bounded
at 256 MiB for all users together, so one user can use it up, and then the others wait as they all did before. What is left of an ended query never
goes there, since it would stay for a day. A test accepts a query of 3.6 MB on a full store, kills its owner, and gets the answer.

## The wrong wait
A test once waited five minutes for a status to say `store`. We made the status say so whenever the store had been the last thing to fail, without
knowing what it had said instead. That hid two defects, and left `waits` wrong.

With the override taken out, three exports on a full store put 2, 10 and 10 s of a minute down to `stages`, though they read no stage.

- An attempt's wait is named when its step ends. An upload marked its attempt as waiting for the store only once it had begun, on another thread. If
  the step ended first, all 15 s of the upload's retries counted as `stages`. The mark is now set before the request is handed over.
- Half of the query's attempts were queued behind its own, which counts as `slots`, so `store` could at best tie. `slots` is now named only if it
  has twice the time of any other cause.

The override is gone.
