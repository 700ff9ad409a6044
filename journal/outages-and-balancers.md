# Clients wait out an outage, and leave a coordinator that cannot serve

## The problem
An outside check of `e79e07d1` found three ordinary failures that Trino's clients felt:

- A read was tried within its `POST` for 20 s, and then failed. In a minute without etcd's quorum, 339 did.
- A stable coordinator that had lost etcd still passed its health check. Dashboards' p95 was 38 to 72 times its calm one.
- Behind plain HAProxy, a request under way at a coordinator that vanished waited 30 s.

## Where a read waits
Writes already waited in the store, behind a link. Reads now use the same link after their 20 s. The open question was the store's own outage.
Only the last option was built.

| where the statement waits | why not |
|---|---|
| In the link itself | Proxies refuse long URLs, and log the short ones with their SQL. |
| In etcd while the store is down | A second place with its own marks and withdrawals, and an outage's backlog would fill the ledger. |
| In memory, as in Trino, with its coordinator deciding its fate | A peer that cannot reach that coordinator could start a write that it has just reported as cancelled. |
| **In the store, behind a write-behind buffer** | The buffer decides nothing, so the protocol of marks and withdrawals is unchanged. A statement is lost only with the store and its coordinator both. |

The first design measured the wait by the ledger's clock, which stands still in just the outage that matters. The time that is left now travels in the link.

The first 20 s stay in the `POST`. An election then costs the store nothing, and a client whose coordinator is lost meanwhile sends its statement again.

## Readiness is relative
A check of "can I reach etcd" takes every coordinator out in a common outage, and then clients have no place to wait. So a coordinator is
unready only if a peer has what it lacks. It compares its present silence with the peer's longest recent one, so that a service which is slow for all
makes nobody look sound. Only peers of its own kind count: a sound spot coordinator is in no balancer.

To pass requests on, a call for each operation was weighed against one proxy for all. The proxy is one file, and the peer checks the client's own token.
It leaves out `PUT`, for the reason that a balancer may not repeat one: a frozen peer could accept a write after another has refused it.

## HAProxy
`retry-on all-retryable-errors`, the usual advice, repeats that `PUT`, and also a coordinator's own 503. `on-marked-down shutdown-sessions` ends the 30 s wait,
but would also cut off half-sent pages at a coordinator that is only unready. `error-status L7OKC` drains that one instead. Unchecked backup servers
keep a stall of all three from becoming an outage.

## Figures
One run each, on six cores of a machine with a load of 30 to 90: three stable coordinators and two others in the dev build, five release workers,
and 18 statements a second, half by Trino's protocol. No answer was wrong in about 12,000.

| | `e79e07d1` | now |
|---|---|---|
| Failed by Trino's protocol, 60 s without etcd's quorum | 339 | 0 |
| The same without the store; without a REST catalog | 29 in 30 s; 6 in 40 s | 0; 0 |
| Dashboards' p95 over calm, while one of three has lost etcd; the store | 38 to 72; not given | 2.1; 1.7 |
| Longest wait when a stable coordinator vanishes: Python; JDBC | 30 s | 0.8 s; 0.4 s |

The 2.1 misses its target of 2. Its six cores had 0.1 idle in that window, against 1.2 in the calm one, with twice as many ad hoc queries.

## What is left
- After an outage the backlog of ad hoc queries runs all at once. After the store's, 31 of 139 outlasted their clients' 110 s, by both protocols. That is admission's to mend.
- A catalog that only one coordinator has lost does not make it unready.
- The chart's annotations for ingress controllers and clouds' balancers have been rendered, and never run.
