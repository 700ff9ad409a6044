# Stages that cannot be repeated

## The problem
Lineage assumes that running a task again gives the same thing. `random()`, `LIMIT` without a total order,
`row_number()` over ties and float sums do not. If one reader took partition 0 from the first attempt and another takes
partition 1 from the second, rows are lost or doubled, and a row count may not show it.

Float sums make this the common case, not a corner: most dashboards add up a `double`.

## Options
1. **Save first.** Upload and record a volatile output before anything reads it. Always safe. It puts a store write on
   the critical path of every dashboard with a float sum: 25 ms at the median and 200 ms in the tail, against a budget of
   25 ms for the whole query.
2. **Roll back.** Read it from the worker. If it is lost while still needed, discard everything made from it. Free on a
   calm day. But published pages cannot be discarded, and a long query on a large fleet would roll back for ever.
3. **Make it repeatable**, by sorting before each such operator and by exact float sums. It slows every query, and does
   nothing for `random()`.

## The choice
Roll back while that is cheap, and save once it is not.

- The winners of a volatile stage are *chosen* in the ledger before anything reads them. The entry rides on the write
  that defines the next stage, so it usually costs nothing.
- Choices are numbered, and every output carries the highest number upstream of it (its *basis*). An output on another
  basis is refused, whoever offers it: a zombie, or a worker answering a new owner. Telling histories apart is one
  integer comparison.
- After its first rollback, or from the age of 5 s, a query saves volatile outputs as they are made. Each rollback
  therefore leaves more saved than the one before, and the query converges.
- Before a page is published ahead of the rest, the volatile outputs that it rests on are saved and recorded (the
  *seal*). A query whose result tasks all finish within a second of each other publishes everything at once, and saves
  nothing.
- If the store then loses a sealed output, the query fails with `OUTPUT_LOST`, which is retryable.

## A design that we dropped on paper
Our first version had no ledger entry. Each output carried a hash of the volatile attempts upstream, and a new owner
recomputed the hashes from what the workers held. That fails in the usual case: by the time of a takeover, an early
volatile output has often gone with its worker and is no longer needed. The new owner could not compute the hash, so it
would have thrown away everything downstream.

## Three levels, not two
Partial aggregates flush early under memory pressure, so two attempts give different rows that mean the same. Calling
them volatile would make nearly every query volatile; calling them exact would make the digest check fail. They are
`Equivalent`: any attempt may stand in for another, one whole partition at a time, and no digest is compared.
