# Hedging requests to the store

## The problem
With 2% of the store's answers at 5 s, the p95 of writes was 7.3 times its calm one, and that of exports 4.9. Only reads of tables were hedged.
An `INSERT` makes about fifteen requests in a row, so one in four met a late answer, and held up the commits behind it.

## Where
| option | |
|---|---|
| At each caller, as tables did | A listing is a stream of pages, which a caller cannot repeat one by one. And it multiplies the library's retries in an outage. |
| A wrapper of `ObjectStore` | The same. |
| **In the HTTP transport** | Chosen. It sees each page and each status, for all three clouds, and never a disk. |

A scope (`Hedging`) says what may be repeated, because a deletion has no options to carry that. Scans still repeat the slowest tenth of their reads.
Anything else is repeated only when it has taken three times that long, and at least 200 ms, so a calm store gets next to no copies. The collector's requests never are.
A budget allows a tenth more requests, and 16 MiB of extra bodies at once.

## Each write, and its late copy
The transport has always repeated a plain PUT after 7 s of silence, so late copies are not new. Hedging makes them common.

| write | hedged | why |
|---|---|---|
| Pages, saved outputs and data files, in one request | yes | The name is one attempt's. A copy that outlives a deletion is collected as a paused worker's would be. |
| The parts of a larger upload | no | Under some kinds of encryption a copy changes the part's ETag, and the upload could not be completed. |
| A write's note, a sequence number, a request's entry | yes | A deposed owner could send the same at any time. |
| Manifests and metadata files | yes | Random names. If the commit loses, a copy can leave an orphan, as a crash does. |
| A manifest list in a warehouse | as a create | Leases compare the times of lists. A plain copy would make `main` seem to have moved, and free the files of a commit that could still arrive. |
| A manifest list under a REST catalog | no | Its store is not known to honour `If-None-Match`. |
| A warehouse's record | yes | It is a create, and the log is read afterwards whatever the answer. A copy that meets its twin gets 412. |
| A head, and the deletion of older ones | yes | An outdated head stays outdated, and the next commit removes it. |
| A ticket, a collector's marker | no | A late copy would set a ticket back, and a marker's name is shared. |

A refusal of one copy says nothing of the other. So only a success or a failed condition ends the race. Otherwise all copies are awaited, and the least certain outcome counts.

## Numbers
`scripts/bench store-tail`, one run each, side by side on a machine at a load of 100 to 380 on 32 cores. The new build was unoptimized.

| | calm p95 | with the tail | requests, calm |
|---|---|---|---|
| `INSERT` before | 1.49 s | 16.1 s | 2,432 |
| `INSERT` after | 1.64 s | 2.77 s | 2,422 |

Exports showed no tail in either build: with 60 of them and two or three requests each, too few were hit to reach the p95.
