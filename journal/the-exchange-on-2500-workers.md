# The exchange on 2,500 workers

## The question
On one machine a broadcast no longer slows with the fleet, and a shuffle's CPU grows 1.35 times from 25 workers to 200. One machine cannot hold more than a few hundred workers,
and by default an even shuffle is merged only from about 256 holders. So only real machines can say:

1. Do a broadcast join and a large shuffle take as long on 2,500 workers as on 400, on the same cores? Is the shuffle faster on four times the machines?
2. Does a burst of 12,000 tiles hold there, calm and with frozen workers and a lost coordinator? What do `brief` and a storm of notices cost?
3. What does a coordinator of 2,500 workers use?

The smallest cluster that answers them has 100 machines of 4 cores, with 25 workers on each. `e79e07d1` runs on the same machines.
