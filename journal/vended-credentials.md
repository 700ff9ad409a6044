# Credentials that expire, and are in no plan

## The problem
Many REST catalogs give a client no keys of its own, only short-lived ones with each table. Workers need them. They may last 15 minutes, and a query
on spot machines hours, under several owners. And the plan is written to the ledger, which is kept, backed up and read by operators.

## The options
| | |
|---|---|
| Put them in the plan, encrypted | They would expire there, so renewal is needed anyway. And a cluster without `--users` has no key. |
| The owner sends them with each launch, and pushes new ones | The scheduler and the simulator would have to know of them. A peer's cache, a warm-up and a read-ahead have no launch. |
| Workers ask the catalog | A thousand workers would each need the catalog's secret, and would all ask at once. |
| **A file names a *grant*, and its reader asks any coordinator** | Chosen. The scheduler knows nothing of it, and a takeover has nothing to hand over. |

The pin has already brought credentials to one coordinator, so a worker's first question often costs the catalog nothing. A worker keeps a
grant's credentials across queries, so only its first read of a table waits. All grants share one pool of connections.

## What we had to mind
- **A name is not a table.** dbt builds a new table and renames it over the old. A grant's name therefore has a hash of the table's folder, and a
  renewal that finds another folder gives `SNAPSHOT_GONE` and not a puzzling refusal.
- **No clock decides.** The time of expiry only says when to ask again. A refusal by the store has them renewed at once, past any cache, and the
  read is tried once more.
- **Errors quote secrets.** S3's answer to an expired token can have the token in its body, Azure's is in the URL, and a JSON parser quotes what it cannot
  parse. Errors of a table's store now keep only the body's code, and no URL's query.
- **The first search for leaks could not fail.** It looked for the token in the ledger's files and found none. Then we had it look for the grant's name too,
  which must be there, and it found none of that either: records are compressed, and an ended query's plan is dropped. It now unpacks them while the query runs.

## How it is tested
SeaweedFS's catalog vends real, scoped tokens, and the nodes have no other keys. It will not make one that lasts less than 900 s, so the test revokes them
all in mid-scan by changing its signing key, and kills the owner and a worker at the same time. Real expiry was tried once, by hand: a worker without caches read for 1,000 s on tokens of 900 s.
All 488 queries were right, with no task run again and no request refused.

## Not done
Writes use the nodes' own keys. `INSERT` could use a grant as it is, but a new table has none that a successor could renew, as it does not exist until its commit.
