# One port, one secret, one certificate

## The problem
A worker reads any table that a task names, so whoever can pose as a node has all the data. Nodes come and go every few
seconds at addresses that nobody knows in advance, and a new one must be working within a moment of its start.

## How nodes know each other
Only the last was built.

| option | why not |
|---|---|
| Trust the network | One mistake in a firewall gives away every table. |
| A certificate for each node, with mutual TLS | It needs an authority that is online and issues 25 a minute: one more thing that must stay up in a storm. |
| **A shared secret, sent under TLS** | Chosen. It cannot be revoked for one node, and changing it needs a stop. |

Ordinary TLS checks the address that was dialled, which would again need a certificate for each machine. `--tls-name`
has nodes check every peer against one fixed name instead, with all the other checks unchanged. The certificate then says
"a node of this fleet", which is all that the secret says too.

## How a route is guarded
Clients and nodes share one port, so the port cannot say who may call. A handler says it by the argument that it takes:
`User`, `Admin` or `Peer`. Nothing stands in for anything else: an admin's token does not open a link, and the secret
does not submit a query. The weakness is that a handler which takes none of them is open, and the test's list of routes
is written by hand.

A token is stored as a plain SHA-256. A slow hash protects passwords that people choose; these are random, and it would
be paid on every page.

The default is no authentication on loopback, so that the first five minutes need no set-up. Any web page can post to
loopback through its visitor's browser, so requests that a browser marks as cross-site are refused.

## Secrets in logs
`Secret` has no way to be printed. The leaks that remain are other people's error messages, and the code guards three:
TOML's errors quote the line, where someone may have pasted a token; PEM's quote a line of the key; and a failed request
quotes its signed URL. The test runs a cluster at the debug level, and searches all that it wrote for the real values.

## The cost
`scripts/bench tpch --secure` and `scripts/bench small --secure` run with users and TLS on every port.
On a busy 32-core machine, TPC-H at scale factor 1 took 5.8 to 6.3 CPU seconds without and 4.4 to 6.6 with, in four runs
each: no difference that such a machine can show. [speed-until-0.2.md](speed-until-0.2.md) has the quiet comparison.
