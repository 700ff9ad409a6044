# Statements that are being planned while files are deleted

A query pins its snapshots before the ledger has it. An expiry used to wait for all submissions, twice, for up to 30 s. That was [too long](bugs/writes/writes-expiry-awaits-every-submission.md) for the expiry
and [too short](bugs/writes/writes-slow-submission-loses-its-snapshot.md) for the submission. Only the chosen option was built.

| option | verdict |
|---|---|
| Wait only for submissions that name the table | Which table a name means is known only from the answer that is late. |
| Plan every slow submission twice | Doubles the work just when a coordinator is overloaded. |
| Make each acceptance conditional on a counter of deletions in the ledger | Exact, but any expiry would send back every submission, and it changes the ledger's format. |
| **Tell the submissions which snapshots may go** | Chosen. |

Each coordinator gives its submissions a second. It then hands the ids to those that are still being planned, and waits only for those that are being written to the ledger.
A plan that has one of those snapshots is made again. After three plans the statement is refused with `SNAPSHOT_GONE`, which is retryable.

A coordinator that does not answer is awaited for 3 s before the expiry's commit, and for 18 s before files are deleted. The deleter remembers whom it gave up on. A submission that has taken over 9 s
asks its peers about that, and is planned again if one says yes. If one is silent, it is planned again once. So it is after a gap of 9 s in its own coordinator's heartbeats, since its peers may have forgotten it.

What remains: a coordinator that no deleter can reach, and whose write to the ledger takes over 9 s and then succeeds, as when it is frozen at that moment. Its query can fail with `SNAPSHOT_GONE`.
