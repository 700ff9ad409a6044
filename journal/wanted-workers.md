# How many workers to ask for, and what a query costs

## Wanted workers
The autoscaler used to follow attempts for each slot. That cannot say how much work is queued, since an owner launches only what there
is room for. And it rises when the store is the limit, where more workers only cost more.

Coordinators already tell each other how much work their queries have left, and how much they did in the last second. The figure is the cores
that would do the present work at 60%, plus those that would clear the queue in a minute. The queue counts only while no slot is free, or
a query with one long task would ask for hundreds. While most workers wait for the store, it is the present number. The minute is a guess at how long a
machine takes to arrive. It has been tested with `holdfast up`, and not tuned on real traffic.

## The bill
`cpu_ms` counts each task once, which hides just what churn costs. The bill adds up every report of every attempt, and a successor
carries on from the total in the log. Requests are counted where an attempt makes them. A save in the background belongs to no attempt, so the
owner works its requests out from the output's size.
