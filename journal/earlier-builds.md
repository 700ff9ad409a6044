# Testing upgrades on archives of what earlier builds stored

## The problem
The test of upgrades ran one build under two version numbers. No test opened a ledger or a warehouse that other code had written, and both were about to change.

## Options
| | cost | |
|---|---|---|
| Build each release in the test | Minutes for each, and the repository's history | Not tried. It alone could run old and new nodes side by side. |
| **Keep archives** | About 125 kB and 4 to 8 s for each | Chosen, for `6e38e5b` and `30fea0d4`, each with a folder and with etcd as its ledger. |

## How the archives are made
- **Writes in flight.** An old binary has no hook, and a folder has no proxy to hold a request. A named pipe in the place of the warehouse's next record
  stops a commit before it is applied. One in the place after that stops it when it is applied, but before the ledger knows. A frozen worker keeps a third write running.
- **The calendar.** The ledger's clock stands still in an archive, but the collector goes by files' ages, so unpacking dates all files anew.
- **etcd.** Only keys and values are kept. They are put into a new etcd, at another address and with other revisions.

## Wrong guesses
- An `IN` list of 2,000 numbers was to push a log into the store. It took 2.8 kB, just under the limit. The script now uses random digits, and waits for the object.
- Every answer was to stay exactly the same. When `qdigest` got Trino's format, a stored digest's median of 2,010 values moved from 1006 to 1009.
  That one answer may now move within the digest's accuracy. Its bytes must still be equal.

## Not covered
A store or a warehouse on S3, a REST catalog, a query of Trino's protocol, and going back to the earlier build.
