# The journal

One entry for each decision or bottleneck: the problem, what was tried, the numbers, and the wrong guesses. Entries say
what was true when they were written. The present figures are in [performance.md](../docs/performance.md) and
[scale.md](../docs/scale.md).

The project was written by AI models. So were its tests and reviews: a tester, reviewer or attacker in an entry is a model that had not written the code in question.

## Trade-offs that were built both ways
| question | chosen | the other design | figures |
|---|---|---|---|
| What guards a shuffle against a silent loss? | No copy, and a rebuild in pieces (`13b8def9`) | A second copy in the store (`130ea7d7`, removed by `88110641`; and `--durability write-through`) | [rebuild-in-pieces.md](rebuild-in-pieces.md#a-second-copy-or-none) |
| What happens to a slow worker's task? | It moves whole (`e0b40a3b`) | It is cut (`899adc9e`, removed by `3bac1193`); or all tasks are small (`--split-bytes`, without merging their outputs) | [slow-workers.md](slow-workers.md), simulated only |
| How is the ledger written? | A log for each query, in shared transactions (`635e356a`) | A log for each coordinator (`99352b1e`, removed by `fd122838`) | [ledger-writes.md](ledger-writes.md) |
| Where does reused work live? | On two workers (`c48e5838`) | In packs in the store (`f616362a`, removed by `c48e5838`) | [partial-results.md](partial-results.md#where-entries-live) |
| How are rows changed? | By delete files and vectors (`a488761f`) | By rewriting data files (`e4996158`, removed by `2ac21419`) | [changing-rows.md](changing-rows.md#delete-files-or-rewriting-data-files) |
| How do codes pass between operators? | Between our own, on request (`1172324f`) | As dictionary types of the plan, through DataFusion's (`16ed5d99`, removed by `cf2c5af0`) | [encoded-columns.md](encoded-columns.md#through-datafusions-operators-or-between-our-own) |

## Bugs
[Each has an entry of its own](bugs/README.md), with its cause, its fix and its test. The fixed ones are in a folder for each area.

## Start here
- [The base: DataFusion's operators under a scheduler of our own](base.md)
- [The scheduler works from facts, and has no recovery mode](scheduler.md)
- [Stages that cannot be repeated](volatile-stages.md)
- [The ledger: a log for each query, fenced by position](ledger.md)
- [Takeover: ask the workers, and record almost nothing](takeover.md)
- [Two sides that never import each other](layout.md)
- [The first version, as a yardstick](first-version.md)

## Surviving churn
- [How much to save: five settings](durability.md)
- [When an output is worth saving](when-to-save.md)
- [Pricing insurance](insurance.md)
- [When a notice is too short, make it again before it is gone](short-notices.md)
- [A query has a home zone](zones.md)
- [Not waiting on a coordinator that has gone silent](silent-coordinators.md)
- [How many workers to ask for, and what a query costs](wanted-workers.md)
- [A day on a fleet that follows its load](elastic-day.md)
- [A drain sends its data to the store, not to peers](drain-target.md)
- [Saving an output is cheap. Reading it back in slices is not](restoring.md)
- [One exchange for each stage, and repairs that end before the next loss](exchange.md)
- [A replacement should not be slow](cold-workers.md)
- [Borrowing a cache miss from another worker](borrowing.md)
- [A "not found" that was out of date](stale-not-found.md)
- [A query that kills its workers](poison-tasks.md)
- [A query that kills its owners without a word](probation.md)
- [Telling a sick worker from a sick service](sick-workers.md)
- [A slow worker costs no more than a lost one](slow-but-alive.md)
- [Upgrading without losing a query](upgrades.md)
- [A ledger format that can grow, and a version that cannot be forgotten](ledger-format.md)
- [Faults that coincide, and why 300,000 seeds missed them](coinciding-faults.md)
- [A full store: large records, and a status that named the wrong wait](full-store.md)
- [A slow ledger, a long sleep, and a 429 that was not true](slow-ledger.md)
- [A lost worker's tasks are made again in pieces](rebuild-in-pieces.md)
- [Many outputs in one object](bundles.md)
- [A slow worker's task moves whole](slow-workers.md)
- [A query that outlasts its workers](outlasting-the-fleet.md)
- [A terabyte on real machines](terabyte.md)
- [A loss late in a query](late-losses.md)
- [The worst class under churn, on a cold and busy fleet](the-number.md)
- [The number on real machines, beside fault-tolerant Trino](the-number-beside-trino.md)
- [Recovery that does not feed itself](bounded-recovery.md)

## Writing
- [A write happens once: prepare in the ledger, then commit by token](exactly-once-writes.md)
- [A catalog without a server](warehouse.md)
- [Files of a good size, at DuckDB's cost](writing-files.md)
- [The REST commit as a state machine](rest-commit.md)
- [Idempotency keys](idempotency-keys.md)
- [A warehouse whose history cannot fork](warehouse-heads.md)
- [When a failed write's files may go](leases-on-files.md)
- [Changing rows](changing-rows.md)
- [Altering tables](altering-tables.md)
- [Many commits to one table](many-commits.md)
- [Compaction, expiry, orphan files and rollback](upkeep.md)
- [Upkeep that runs by itself, as jobs](automatic-upkeep.md)
- [One gate for every deletion of a table's file](deletion-gate.md)
- [Files wait before they are deleted](delayed-deletion.md)
- [What a REST catalog forgets, the table's folder must remember](tombstones-of-tables.md)
- [Telling that an Iceberg file was overwritten](overwritten-iceberg-files.md)
- [Deleting outdated metadata files](outdated-metadata.md)
- [Statements that are being planned while files are deleted](submissions-and-deletions.md)
- [Requests that outlive their statements](late-requests.md)
- [Recognizing a write whose id the ledger has forgotten](fingerprints-of-requests.md)
- [Leads that the tests of writes, specifications and public reports left](leads-of-writes.md)
- [One check of a table's transition](transitions.md)
- [Exporting files with `UNLOAD`](unload.md)

## Scale
- [The coordinator's parts, and one setting for its memory](coordinator-parts.md)
- [Coordinators push tasks; workers do not pull](sharing-workers.md)
- [Stages wait for their inputs, and that has a price](stage-barriers.md)
- [1,000 real workers: the shuffle was cut into crumbs](wide-shuffles.md)
- [Planning on 16 million files](huge-catalog.md)
- [A new coordinator and a table of 3,000 files](packed-footers.md)
- [Overload: who is refused, and what the waiting cost](overload.md)
- [One rule for cores and bytes: least work first](least-work-first.md)
- [Queries that wait for the same bytes fetch them once](shared-scans.md)
- [A dashboard cannot wait for a timeout](laggards.md)
- [Admission: predicted work over a measured rate](admission.md)
- [Admission by capacity, and turns in a crowd](admission-by-capacity.md)
- [CPU quotas without a shared counter](cpu-quotas.md)
- [A result that waits for its reader](paused-results.md)
- [Scale, as measured until version 0.2](scale-until-0.2.md)
- [What real machines showed](real-machines.md)
- [Where the time goes on 2,500 workers](where-the-time-goes.md)
- [Three known slow-downs, and what the fixes beside them cost](known-slow-downs.md)
- [The redesigns on a quiet machine](redesigns-on-a-quiet-machine.md)
- [The tuning on a quiet machine](tuning-on-a-quiet-machine.md)
- [The release 0.4, timed](release-0.4-timed.md)
- [The figures of 0.3](figures-of-0.3.md)
- [The exchange on 2,500 workers](the-exchange-on-2500-workers.md)
- [Where the speed-up went](speed-up.md)
- [A backlog at etcd must not feed itself](ledger-overload.md)
- [A burst through a stable coordinator, with a slow etcd](bursts-and-slow-etcd.md)
- [A statement has a thread only while it computes](planning-in-steps.md)
- [Planning large scans on the workers](planning-on-workers.md)
- [Ended queries leave the ledger](archive.md)
- [Fewer writes to the ledger, and a log for each query or each coordinator](ledger-writes.md)
- [A worker's requests to one peer are not joined](joined-requests.md)
- [The largest query, on real machines](largest-query.md)
- [A rehearsal of the largest query](rehearsal.md)
- [The largest query, at its size](the-largest-query-at-its-size.md)
- [What limits tiles: a long run, overload, many appends and more coordinators](tiles-limits.md)

## Speed
- [Speed, as measured until version 0.2](speed-until-0.2.md)
- [What the first quiet timings showed](first-quiet-timings.md)
- [Planning stages from real sizes](adaptive-stages.md)
- [Join order, and totals before joins](join-order.md)
- [Not shuffling tables that are already in order](aligned-scans.md)
- [Runtime filters](runtime-filters.md)
- [Hot keys](skew.md)
- [The scan, and a cache of decoded columns](scan.md)
- [Large reads, or two phases? Each row group decides](reading-less.md)
- [Fetching is the worker's job](fetching.md)
- [No stage waits for its slowest worker](stragglers.md)
- [Stages that need not take turns](stage-overlap.md)
- [The link need not wait for the plan](read-ahead.md)
- [The standard rig, build by build](cold-figures.md)
- [Our own GROUP BY](group-by.md)
- [Our own join table](join-table.md)
- [Sorting by numbers, and windows over many partitions](sort-and-windows.md)
- [Four queries that a single process ran faster](few-and-many-groups.md)
- [Windows without PARTITION BY, as ordinary operators](large-windows.md)
- [Any frame, column by column, in any memory](paged-frames.md)
- [Half of a cold query was decoding](decoding.md)
- [Filters, joins and groupings wait for memory](cache-misses.md)
- [Cliffs that no benchmark has](cliffs.md)
- [A second hunt for cliffs, with a generator](cliff-hunt.md)
- [The shuffle's format: not Arrow IPC](shuffle-format.md)
- [A row should cost the same in a shuffle of any width](shuffle-width.md)
- [When to compress a shuffle](shuffle-network.md)
- [Staying within `--memory`](memory.md)
- [Operators spill from within](spilling.md)
- [Stopping a task in the middle of a step](interrupts.md)
- [The allocator: keep freed memory, in huge pages](allocator.md)
- [Dashboards beside long queries](class-isolation.md)
- [Long queries run in the background](background.md)
- [Exports: a coordinator's memory should not follow the result's size](exports.md)
- [Tasks go to workers by their measured speed](measured-speeds.md)
- [One predicted end for each attempt, and one rule that races it](one-rule-for-late-work.md)
- [Ordinary scans did many times the work that was needed](scan-cliffs.md)
- [The cliffs of scalar functions](scalar-function-cliffs.md)
- [Cliffs that were the plan's](cliffs-of-plans.md)
- [The cliffs, the scans' tails and the ledger's window, timed together](cliffs-tails-and-overload-timed.md)
- [`count`, `min` and `max` from manifests](summary-rows.md)
- [Snappy was still a quarter of TPC-H](vector-decoding.md)
- [Values are made last](encoded-columns.md)
- [Sorts in pieces, labels last, and a probe that spun](operators-by-profile.md)
- [What was left outside the joins and groupings](functions-by-batch.md)
- [Distinct counts by pairs, CASE by masks, and four slow-downs that did not show](pairs-and-masks.md)
- [Hash tables of cache-line buckets](hash-buckets.md)
- [Idle cores, and why row groups are not cut](idle-cores.md)
- [Recovery, the ledger, planning on workers, the scan and `MERGE`, timed together](redesigns-timed.md)
- [The binary that ships has a profile of its own](dist-profile.md)
- [Runtime filters of any size](large-runtime-filters.md)
- [A broadcast spreads through its readers](broadcast-relays.md)
- [A shuffle's cost follows its bytes, not its pairs](merged-shuffles.md)
- [Lists of locations spread through their readers](relayed-locations.md)
- [An idle worker costs next to nothing](idle-workers.md)
- [Kept plans, whole results and shared runs](whole-results.md)
- [Partial results that outlast appends and churn](partial-results.md)
- [Reuse beneath row filters](reuse-beneath-filters.md)
- [A second profile: NULLs, aggregates' states and the shuffle's loops](second-profile.md)
- [Reuse and the second profile, timed together](reuse-and-cpu-timed.md)
- [Forty-six fresh queries, and a sweep of a hundred expressions](fresh-queries.md)
- [Version 0.3 against its targets, on one machine](release-timed.md)

## Right answers, and how we know
- [Arithmetic that is exact or fails](exact-arithmetic.md)
- [Finding wrong answers](finding-wrong-answers.md)
- [Why our own searches missed what outsiders found](missed-wrong-answers.md)
- [Reading what our libraries have fixed since our versions](fixes-in-our-libraries.md)
- [A search that reaches the optimizations](differential-search.md)
- [A binder of our own, and what became of the repairs](binder.md)
- [One history, for a CTE too](one-history-for-ctes.md)
- [Any subquery becomes joins](subqueries.md)
- [Holding the SQL against Trino](conformance.md)
- [Conditions that may fail are checked twice](risky-conditions.md)
- [How much of DataFusion's dialect to keep](extensions.md)
- [Functions: one table, and kernels that know their types](functions.md)
- [Time zones: in the type where it can be, and never from the machine](time-zones.md)
- [Frames that DataFusion does not have](frames.md)
- [Wrong answers from reading tables](reading-tables.md)
- [Hive's and Spark's tables: what to read, and what to refuse](hive-and-spark-tables.md)
- [Damaged spills and pages, and folders that were not what they seemed](checksums-and-listings.md)
- [What counts as a right answer](checking-answers.md)
- [A simulator round the production scheduler, and what it found](simulator.md)
- [Hitting a query at a known point](fault-tests.md)
- [The independent check](independent-check.md)
- [Version 0.3 against fresh seeds, old reproductions and Trino's statements](release-swept.md)
- [The fixes since 0.3 against fresh seeds and outside reproductions](swept-after-0.3.md)
- [Two loops: `make check` and `make test`](test-loops.md)
- [A benchmark in which churn is not free](benchmark-design.md)
- [Measuring the peers fairly](measuring-peers.md)
- [A kernel declares whether it can fail](declared-failures.md)
- [Text that is not UTF-8](invalid-text.md)
- [Telling a truncated manifest list from a complete one](truncated-manifest-lists.md)
- [Testing upgrades on archives of what earlier builds stored](earlier-builds.md)
- [Keeping a busy machine out of the tests' verdicts](tests-and-luck.md)
- [Checking changes of rows, reuse, masks and the archive under faults](checking-changes-of-rows.md)
- [Proof of absence](proof-of-absence.md)
- [Suspected wrong values, and what became of each](suspected-wrong-values.md)
- [Tightening the independent check](tighter-check.md)
- [The release's checks of 0.4](release-checks-0.4.md)
- [The hour-long and harsh checks of 0.4](long-checks-of-0.4.md)
- [A soak, and what grew in it](soak.md)
- [Hedging requests to the store](hedged-requests.md)
- [Seams for formats](seams-for-formats.md)
- [CSV, JSON and text](text-tables.md)

## Users and operators
- [Trino's protocol over durable pages](trino-protocol.md)
- [Clients wait out an outage, and leave a coordinator that cannot serve](outages-and-balancers.md)
- [The console](console.md)
- [One port, one secret, one certificate](security.md)
- [Who may read what, and the record of who did](access.md)
- [Several catalogs, and one that hangs](catalogs.md)
- [Credentials that expire, and are in no plan](vended-credentials.md)
- [A parser of our own](parser.md)
- [SQL that ends a node](hostile-sql.md)
- [Trying it as a newcomer](first-use.md)
- [A wheel, a client and a chart](packaging.md)
- [Workers tend their own pods](own-pod.md)
- [Notices and buckets, as the clouds document them](clouds-as-documented.md)
- [The wrong store, the wrong clock, the old ledger](operator-mistakes.md)
- [Telling a move from a copy](adopt.md)
- [What to do with the parts of Trino's session that we lack](session-properties-and-transactions.md)
- [A month of statements in SQL](history-in-sql.md)
- [Login by browser](login-by-browser.md)
- [Row filters and column masks](filters-and-masks.md)
- [A running cluster of 0.2 was upgraded under load](upgrade-to-0.3.md)
- [A running cluster of 0.3 was upgraded under load](upgrade-from-0.3.md)
- [What proves that a ledger has gone back in time](proof-of-a-rewind.md)
- [Keeping two lives of one id apart](timelines.md)
- [Keeping an old disk of etcd from voting](old-disks.md)
- [Knowing a write that was made and undone since a backup](tickets-of-writes.md)
- [Telling a restart from a restore, for one write](witness-and-tickets.md)
- [A floor for upgrades, and one table of the guards against restores](floor-for-upgrades.md)
- [Acting on a closed port](vetoes.md)
- [Suspicions about the ledger and restores](leads-of-the-ledger.md)
- [Tying access rules to tables and columns](bindings-of-rules.md)
- [Rules that follow files](rules-that-follow-files.md)

## Words
Entries keep the words of their day. [ARCHITECTURE.md](../ARCHITECTURE.md#glossary) has today's.

| then | now |
|---|---|
| `planner/task`; `catalog/scan` | the crates `exec`; `scan` |
| aligned join; sent join | co-located join; range-partitioned join |
| stretch, border, hand, deal | key range, boundary, a task's range, assign |
| meeting; spread; kept stage | join distribution; partitioning; materialized stage |
| contenders; early totals; digits | partial top-N; eager aggregation; normalized keys |
| frugal, frugality | spilling mode, spill level |
| borrow, lender, loan, `--borrow`; inherit | peer cache, `--peer-cache`; cache warm-up |
| backup; overdue | speculative attempt; straggler |
| directory; source, place (of an output) | shuffle locations; location |
| places (of a worker) | attempts per slot |
| tenant; story; caution | a worker's local query; profile recorder; poison-task backoff |
| pulse, beat; survey; roster | heartbeat; failure detector; membership |
| in hand, grip; shun; seat | per-query lock, guard; avoid a silent peer; supervisor |

Entries also use these words, most of which belong to one mechanism.

| word | meaning |
|---|---|
| the customer | The assumed workload for which Holdfast is designed: [2,500 workers and their queries](../docs/scale.md). It is no real user. |
| metastore, grant | Whatever knows a catalog's tables and where they are; and the name under which it vends one table's credentials. |
| read | A task's part of an earlier stage: some producers by some partitions. |
| scope | What an attempt's steps run in, so that they can be stopped wherever they are, and their memory counted. |
| block | Some rows of one partition of an output, with a checksum. In the scan: a run of one column's decoded values. |
| work, standing, ticket | CPU time and bytes from the store, as one figure; a query's lane and work when an attempt is launched; and a running attempt's account of what it has had. |
| step | One poll of an attempt, or of a statement that is being planned, during which it has a core or a thread. |
| cell, rider, convoy | A task that is cut at fixed places of a file; one that starts out of turn, beside another query's that fetches the same bytes; and all those together. |
| parked | Of an attempt: it has long waited for its reader, has no place, and is stopped if its memory is wanted. |
| laggard | A worker that has lately answered late, and is the last choice for a while. |
| window, head start | The bytes that a worker may have on their way from the store; and what a scan fetches while its task still builds its joins. |
| summary row | One of two rows, with the least and the greatest values, that stand for whole files beneath `count`, `min` and `max`. |
| forecast, stash | The tasks that a scan will probably have, once its stage is defined; and the table data that one query keeps on a worker for its later tasks. |
| bucket | The rows of a sixteenth of the keys, which an operator has spilled to deal with by themselves. |
| lower | To turn DataFusion's plan into our *graph* of plain data. |
| fragment | Operators that will run in the same tasks, before they have become a stage. |
| body, template, port | What a worker is told of a stage; one DataFusion operator in it, with holes for its inputs; the number of a scan, read or union in it. |
| wave | One of the growing parts in which a `LIMIT` without an order, or a `DISTINCT` beneath one, scans its table. |
| pairing | The marker in the store that names its one ledger. |
| store generation | An object that each starting coordinator puts in the store and names in the ledger. An old copy of the store lacks it. |
| retire, outline | To shrink an ended query's log to one value; and what stays in the ledger of a value that is moved to the store. |
| inventory, adopt | What a worker tells a new owner that it has; and the owner's taking those attempts as its own. |
| search, lead | An owner's looking in the store for saves that it has not heard of; and an output that may be there. |
| last words, contain | What a worker that is crashing says of the attempt that caused it; and to carry on without the crashed thread instead. |
| overflow | Where the ledger keeps a large record that the store would not take. |
| head | An empty object that names the latest record of one history of a warehouse. |
| private name, holding, note | A name in a REST catalog that only one statement uses; the one through which it creates or drops a relation; and what a commit puts in the query's log for later tries. |
| risk, premium | How often workers are being lost; and the share of work that goes to saving even when none is. |
| rollback, stake | Discarding a choice with everything that was made from it; and the work that this would throw away. |
| seal | To rule out a rollback, by saving the volatile outputs beneath a page. |
| set aside | Quarantined: the worker gets no tasks, because it failed probes that others passed. |
| canvass, reprieve | Before a file is reported as bad, its task is tried on every remaining worker; and the wait for workers that may yet join. |
| witness | What detects a ledger that was rolled back: each coordinator, and the store, remember its highest sequence number. |
| doomed | Said of an output that its holder's notice is too short to save. It can still be read while it is made again. |
| needed, spare, released | What a stage's outputs are still good for: for readers; only in case a reader must run again; or nothing. |
| announce, forestall | To note in the ledger that a write may be about to be accepted; and to abort it before that, by writing its first record with an ending. |
| in doubt | Said of a commit of which an earlier request may have reached the catalog. |
