# How many workers to ask for, and what a query costs

## Wanted workers
The autoscaler used to follow attempts for each slot. That cannot say how much work is queued, since an owner launches only what there
is room for. And it rises when the store is the limit, where more workers only cost more.

Coordinators already tell each other how much work their queries have left, and how much they did in the last second. The figure is the cores
that would do the present work at 60%, plus those that would clear the queue in a minute. The queue counts only while no slot is free, or
a query with one long task would ask for hundreds. While most workers wait for the store, it is the present number. The minute is a guess at how long a
machine takes to arrive. It has been tested with `holdfast up`, and not tuned on real traffic.

At first the figure was of the last second alone. At a steady load that needs 2 workers it ranged from 0 to 11, and an autoscaler that follows a minute's
highest value bought 5. A task's work is counted when it is reported, so single seconds are uneven, and so is the moment at which all slots are taken. Now the work done is a mean of 30 s, and
the queue is the least of the last 3 s. A mean of the whole figure would have been as steady, but as slow to answer a real queue. The price is that a fall in load shows 30 s later.
With no workers the figure was 1 whatever waited. Now the mean stands still while queries wait without workers, and the backlog is added.
Only unit tests show this: the loop with an autoscaler was not run again.

## The bill
`cpu_ms` counts each task once, which hides just what churn costs. The bill adds up every report of every attempt, and a successor
carries on from the total in the log. Requests are counted where an attempt makes them. A save in the background belongs to no attempt, so the
owner works its requests out from the output's size.
