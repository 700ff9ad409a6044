# Under heavy churn, on a store with a low rate, a query's last readers can stand still for minutes
Kind: hang. State: open.

**Found by** [the largest query on one machine](../bounded-recovery.md#the-largest-query-on-one-machine), in one of four runs.

**Showed.** With 2,484 of 2,511 tasks done, none finished for six minutes, when the run was stopped. Workers lasted 96 s each, and the store served 50 requests a second.
No saved output was given up and next to nothing was rebuilt, but 2,300 outputs were restored, 41 attempts were lost, and 9,000 requests to the store were abandoned.

**Cause.** Not found. A restore is one request for each output, and each leaving worker takes its restored outputs with it. So the store may not keep up.

**Test.** None: the run takes 20 minutes, and has not been scaled down.
