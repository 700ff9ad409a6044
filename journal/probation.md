# A query that kills its owners without a word

## The problem
A coordinator that is killed outright looks like a reclaimed one, and no reclaim may count against a query. So [a query that has its owner killed](bugs/security/security-query-has-its-owners-killed.md)
went on to every other. We had argued that no rule can stop it without stopping a sound query whose owners are reclaimed one after the other.

That holds for a rule that only looks. But an owner can choose whether to run a query, and reclaims do not depend on that choice.

## The rule
It is in `scheduler/owner/query/probation.rs`. An owner that vanishes without a notice is a *strike*, unless it had run the query for 3 s or seen a task finish.

| strikes | the next owner |
|---|---|
| 1, 2 | Runs the query at once |
| 3 | Holds it for 2 s, and until it has a worker |
| 4 and more | Holds it four times as long each time |

An owner that vanishes while it holds the query takes a strike back. A hold of `--stall-seconds` fails the query with `NO_PROGRESS`, as the guarantees allow.
A write that is committing cannot be failed so. It is tried after that hold, and such a loss then counts as a crash, of which the third settles it.

## What was weighed
| option | verdict |
|---|---|
| Fail the query at the third silent loss | Not built. Two tests kill four and five owners in turn, and rightly expect an answer. |
| Any coordinator without a peer holds it from the fourth strike | Built first. The simulator then failed a sound query in one seed of a thousand, where each coordinator came alone. |
| Only one that has outlived its peers does so | Built next, and undone. It [failed a harmless query](bugs/recovery/faults-last-survivor-fails-a-harmless-query.md) that the last release completed, to guard against a statement that nobody knows. |
| A pause before each claim | Not built. Nobody can be lost during it, so nothing ever speaks for the query. |
| A write for every owner that has lasted | Only from the second strike. The first is cleared with the next record, as a takeover may be of thousands of idle queries. |

## What is left
With the default `--stall-seconds`, a query that kills at once takes seven owners, and so all of a small cluster. One that lets a task finish, or runs for 3 s, before it kills each owner [is not caught](bugs/security-query-kills-its-owners-late.md). Nor is one that kills it before the claim is written.
