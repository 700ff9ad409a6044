# Workers tend their own pods

## The problem
A Deployment that shrinks removes pods by age and placement, so it drains a worker with an hour of unsaved outputs while an idle one stays.
With spot gone, pods stayed `Pending` beside free on-demand machines. And Kubernetes never moves a running pod, so a fallback alone would stay on demand for good.

## Who writes the deletion cost
| option | |
|---|---|
| A sidecar or an operator | Another image to build and trust. |
| A coordinator, for all workers | It needs to patch every pod, and to know each worker's pod. Several coordinators would need a leader. |
| **Each worker, for its own pod** | It knows its work first hand. Its token names its pod, so an admission policy can confine it. |

It takes four kinds of request, sent with `reqwest`. The `kube` crate would have added the types of the whole API to every build.

RBAC cannot say "its own pod", and whoever may patch a pod may change its image. So the chart adds a ValidatingAdmissionPolicy. The test tries another pod,
a label, another annotation, the owner and the image with a worker's token. Because the policy belongs to no namespace, one value turns off the rights and the policy together.

## How often
A write goes to Kubernetes' etcd and to every watcher of pods. The cost is the peak of 10 s, and is written if it has changed fourfold or to or from zero, at most once in 15 s.
These are the writes in an hour of the unit tests' workers:

| the worker | writes |
|---|---|
| Idle | 0 |
| A short task every 7 s | 1 |
| Busy, with a stake between 100 and 300 s | 1 |
| One task of 8 cores that grows for the whole hour | 5 |
| The bound | 240, or 167 a second from 2,500 workers (calculated) |

A write of the exact figure every 10 s would be 250 a second at all times.

In real time, on a real autoscaler and a loaded machine, a busy worker's cost fell to 0 within 14 s of a cancel.
The pool went from two workers to none 105 s after that cancel, of which 31 s passed before the metric was 0.

## Returning to spot
| option | |
|---|---|
| A second Deployment for on-demand machines, scaled by the shortfall | Its pending spot pods keep asking for machines, which is better with the cluster autoscaler. But it needs KEDA, so fixed pools would have no fallback. |
| A descheduler of our own | It must list all pods of the cluster to know where there is room. |
| **One Deployment that prefers spot, whose on-demand workers delete their pods** | The scheduler judges the room. While there is no spot machine at all, nothing moves. |

The price: while spot machines exist but are full, each on-demand worker is drained in vain about every five minutes. Only the last option was built.

The scheduler's default spreads a Deployment over machines, with the same weight as a preferred affinity. The workers' pods replace that default with a constraint that always holds.

## Upgrades
- Stable coordinators had `maxSurge: 1, maxUnavailable: 0`. On three machines of 8 cores, each with 6 taken, the new pod never found room. They now go one at a time, with no surge.
- Leaving `replicas` out of an autoscaled Deployment resets it to 1, at the first upgrade and whenever Helm is the field's only owner. So every upgrade gives the present number again, by `lookup`.
