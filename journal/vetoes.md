# Acting on a closed port

## The problem
A firewall refuses connections too, so [a coordinator that seems to have exited may be alive](bugs/cluster/cluster-closed-port-passes-for-an-exit.md). Four places relied on it:

| who | before | now |
|---|---|---|
| A takeover | The claim fences the old owner. | The same |
| A deletion that waits for its peers' submissions | A closed port and 1.4 s without a heartbeat | It first vetoes that node's submissions. |
| A 429, which promises that the query will not run | The same | The same veto |
| The archive, which shuts out 0.2 | A closed port on loopback, and 30 s | It waits the whole hour. |

## What was chosen
A veto is a key in the ledger, on whose absence each acceptance is conditional. It makes the conclusion true, whatever became of the node.
There is one key for every 4 s of the ledger's clock, and an acceptance checks the one in which its planning began. So a node that comes back need not clear anything.

## What was rejected
| idea | why not |
|---|---|
| Never believe a closed port | Each kill would hold up every expiry for 30 s, and turn each 429 into 503 for a minute. |
| A longer silence | It moves the limit, and proves nothing. |
| A node accepts nothing while its own heartbeat is late | It fences by a clock, and a slow ledger would stop all submissions. |
| One key for the node, which it deletes when it is back | The deletion can undo the next veto. |

## What it rests on
A folder has no transactions, so a process that freezes between its look for a veto and its write still accepts that one query. A coordinator of 0.3.0 heeds no veto.
A query whose whole result is reused is accepted in spite of one; it reads no file.

## The cost
Each acceptance compares one more key, which was not timed. A node that was vetoed in error answers 503 to submissions for up to 6 s.
