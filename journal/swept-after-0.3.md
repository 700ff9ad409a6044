# The fixes since 0.3 against fresh seeds and outside reproductions

Each ran once, on release builds and a machine that tests were using too. The reproductions come from outside checks of earlier builds, and are not in this repository.

| check | build | result |
|---|---|---|
| 6,000 fresh seeds, 105 simulated hours | `76d68f35` | None broke a promise. |
| 129 reproductions of the bugs of `8a86cb85` | `123b04aa` | 123 are gone, and one more when it was run again. One shows its bug, and four have no verdict. |
| 181 reproductions of older bugs | `123b04aa` | 162 are gone, none shows its bug, and 19 have no verdict. |
| Trino's 8,231 statements | | Not run. `make test` has only its own cases. |

The seeds are 1,000 each from 1,700,000,000, a million apart: without options, and with `--writes --row-changes`, `--mix coinciding`, `--mix sick`, `--writes --restores` and `--mix crowded`.

| not gone | why |
|---|---|
| `ledger/05` shows its bug, and `ledger/02` has no verdict | They lack two steps that the manual now has: a read before etcd's snapshot, and `holdfast check-disk`. With those, they passed on an earlier build. |
| Three of `operator/` | They need a binary of 0.2.0. |
| Fifteen older ones | Their own S3 service did not start. The two that were tried did not with `8a86cb85` either. |
| `tables/14` | Its Glue gives a table without a name, which is now taken for a false answer. With the name, the bug is gone. |
| `faults/16` | Its control fails, and passes on `8a86cb85`: a query gave no status beyond its time limit. Its store's 404 has another code than `NoSuchKey`, which now counts as an outage. |
| `writes/10`, `known/17` | Their scenes could not be set up; the first not on `8a86cb85` either. |
