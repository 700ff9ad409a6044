# Stages that need not take turns

## The problem
A join's right side waited for its left, whose keys might filter it and whose size says whether to broadcast. On cold data that leaves the links or
the cores idle in turn. TPC-H q10 scanned `customer` last: 15 row groups, so 15 tasks on 64 cores, for 3.3 s of the query's 9.1. The filter that it
had waited for dropped nothing, and neither did those of q5's `customer` and q14's `part`.

## The options
- **Never wait.** Then all of `lineitem` is shuffled where a filter leaves a hundredth. [Runtime filters](runtime-filters.md) has what that costs.
- **Guess whether the filter will pay.** That needs the size of a join's result before anything has run, which is the guess that we plan in steps to avoid.
- **Bound what not waiting can cost.** This needs only the tables' sizes, which are certain.
- **Fetch ahead for a stage that is not defined yet.** It risks nothing in the plan, but hides only the fetch and not the decoding, and must know
  which worker will get each task. [Built later](read-ahead.md). Within a task, a [head start](fetching.md) does the same.

We built the third. A scan goes ahead, unfiltered, if it has at most a sixteenth of the rows and a quarter of the bytes that the left side scans; if the left is
large enough to keep the fleet busy; and if none of its columns is in order, since then keys could prune it. Once it has run, it can still be broadcast.

| standard rig, seconds, one run each | q2 | q5 | q7 | q8 | q10 | q14 | q15 | q20 | q6, which has no join |
|---|---|---|---|---|---|---|---|---|---|
| Always wait | 3.5 | 7.3 | 6.8 | 7.9 | 9.1 | 4.4 | 4.4 | 5.4 | 2.7 |
| A slight side goes ahead | 3.0 | 7.0 | 6.2 | 7.4 | **6.2** | 4.0 | 3.7 | 5.8 | 3.1 |

Only q10's gain is beyond the noise, which q6 shows. The others' profiles do show the small scans moved off the critical path.
The price is a shuffle of rows that a filter would have dropped: `supplier` in q2 grew from 10 MB to 40. The two ratios are a first guess, and were not swept.

`partsupp` in q9 is over the limit, and still waits 8 s for a filter that is then not used.
