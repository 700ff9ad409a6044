# Overload: who is refused, and what the waiting cost

## The design
Each coordinator admits by itself. A queue shared through the ledger would make every admission a write to the one thing
that does not scale out, so we did not build one. What all coordinators share is the workers, and each worker orders its own
queue. The price is that limits are for each coordinator, and fairness between users is exact only within one.

A queued query is durable like any other. Each class has its own queue of 4,096, and beyond that the answer is 429.

## One user could refuse everybody
The next query to run belongs to the user with the fewest running, but that helped nobody who could not get into the queue.
A share of the queue for each user would have been wrong for the dashboard service, which is one user with 1,200 queries.
So any user may fill the queue, and there is then a quarter more room for those who have at most 16 waiting.

Reading the code for this showed a second fault. Within one round of handing out slots, each query counted its user's
attempts by itself, so a user with many queries got a slot for each before anyone else's count mattered. Users now take
turns, and then their queries. `tests/test_admission.py` shows the first; the second has no test of its own.

## A full queue was the ledger's heaviest load
We sent 5,000 dashboard queries to one coordinator with no workers, each client waiting for its page or retrying its 429
every second, and then added one worker of two cores (busy 32-core machine, one run each).

| | coordinator, cores | etcd's three members, cores | until all 5,000 were done |
|---|---|---|---|
| every waiter reads the ledger once a second | 0.81 | 1.15 | 15.2 s |
| the owner vouches (31dda49) | 0.54 | 0.74 | 14.1 s |

Nothing collapsed, and no query was lost. But a waiter read the ledger to see whether its owner had been replaced, and ten
coordinators with full queues would have asked 40,000 times a second of the etcd that their beats depend on. An owner
already lists the live queries twice a second. It now answers "still mine, nothing new" from that list if the list is under
1.5 s old, so a waiter reads the ledger once or twice in its 5 s.

We had expected a fifth of the load, and got two thirds. Each refusal still takes a read, because a repeated request for an
accepted query must get its 200 even from a full coordinator, and in this run there were 800 refusals a second.
