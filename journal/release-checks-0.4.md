# The release's checks of 0.4

A tester who wrote none of the code ran these on two release builds: `8595d071`, and a *later build* that adds the first fixes and the tuning of `CASE` and distinct counts.
**No run gave a wrong, lost or doubled row.** The machine's 32 cores had a load of 100 to 900, so no time here says anything about speed.

## Found
| what | by | state |
|---|---|---|
| [One worker of three stays set aside](bugs/recovery/faults-worker-of-three-stays-aside.md). `e79e07d1` does not probe links, so this was a regression. | Seed 740091826, `--uneven` | Fixed |
| [A denied replacement of a view gets another error](bugs/writes-fenced-view-gets-another-error.md) | Seed 740072089, `--writes --restores` | Open |
| A denied `CREATE VIEW` is [replayed by a gateway](bugs/writes-refused-commit-is-replayed.md), and the view is then gone. `COMMIT_UNKNOWN` is true, but the checker does not allow for it. | Seed 740062736, `--writes` | Known |
| A query waits 20 s behind a thin link. Its message and faults are those of [a known bug](bugs/faults-simulated-query-waits-on-a-thin-resource.md); the trace was not read. | Seed 740040395, `--slow` | Known |

## Searches
| run | `8595d071` | the later build |
|---|---|---|
| The simulator, 18 mixes | 100,000 seeds from 740000000: the four above. They took 35 CPU minutes. | 25,000 from 740500000: none |
| The differential search | Seed 740001: 205 queries right. The next seed was stopped to free memory. | Seed 740500000: 127 right when time ran out. Five optimizations had not acted yet, so it exited with 1. |
| Trino's 8,231 statements | 7,789 the same, 110 left open by SQL, 328 refused. Four differ, all as [documented](../docs/sql.md#where-the-answer-differs). | Not run |
| Random `CASE`, decimal comparisons and distinct counts, against `8595d071` | | 2,106 agree, errors included. `choice_by_masks` acted in 421. |
| Random joins beneath viewers' filters, against DuckDB | 112 right | 1,008 right. Partial results were reused in 82 of 126 shapes. |

## Reproductions of earlier bugs
There are 325 scripts. On `8595d071`, 290 showed their bug gone at the first try, 3 showed it there, and 32 gave no verdict.

- The three have limits of time: 45 s for a query whose worker got 8% of a core, 15 s for an audit line, and 15 s to free memory. All passed at a load of about 250.
- Eight restore etcd with `etcdctl`, which 3.6 cannot. They pass with `etcdutl`.
- Eighteen more passed at a second or third try, at a lower load.
- **Six have no verdict.** Three need the binary of 0.2. One cannot fill etcd in time, and one has a mock of S3 that times out; both fail alike on `e79e07d1`.
  The last, of 120 large views, timed out three times here and passed once on `e79e07d1`. Such a view takes the later build 1.8 CPU seconds, and that one 1.7.

On the later build, 144 of the quickest were run, and all passed.

## Recorded runs
Clients of both protocols sent dashboards, joins, exports and writes to real processes, on etcd and SeaweedFS. Settings were the defaults, but for `--max-workers` and small caches on the large fleet.
Answers were compared with DuckDB's, and every request with promises B1 to B6, A1, A3, A5, A9, A12, P1, P2, P4, S5, W1 and W2. In four records the judge was given 15 planted lies, and caught all.

| scene | build | seed | statements | answers | objections |
|---|---|---:|---:|---:|---|
| 9 workers: slow cores and links, a slow coordinator, notices, kills | `8595d071` | 74001 | 2,090 | 1,884 | **5.** Three long queries outlasted the client's 240 s, and then completed. Two by Trino's protocol were refused for overload, and never accepted. |
| The same | later | 740500000 | 1,638 | 1,474 | None |
| 72 workers: kills, vanishings, freezes, notices | `8595d071` | 74002 | 738 | 635 | None |
| The same, with shuffles that are merged and lost owners | `8595d071` | 74004 | 558 | 476 | None |
| The same, but there was time for only three faults | later | 740500000 | 406 | 357 | None |
| An upgrade from `e79e07d1`, back, and forth again | `8595d071` | 74003 | 3,213 | 2,568 | **859** "never ended". All had given right answers, but the client's 60 s for reading their statuses ran out. |
| The same | later | 74005 | 1,501 | 1,147 | None |

Those objections were the rig's, and it was changed after each run: clients now wait 900 s and check the late answer, a refusal must have left no query, and every status is read. Nobody else has reviewed that.
Each upgrade followed the manual, with a worker killed at each exchange. No statement failed. After a stop of all nodes, tables of versions 2 and 3 with deletes and changed columns had the right rows, and each of 100 `MERGE`s once.

| mechanism | what showed that it acted |
|---|---|
| Adaptive suspicion | A silent worker was suspected after 0.9 to 1.1 s, and after 3.1 to 4.2 s once the fleet had stuttered. |
| Packing | The half of the workers with the lowest ids ran 21 of 22, 21 of 26 and 35 of 35 attempts. The lowest quarter then vanished. |
| Setting aside, taking back | Six of nine slow workers were set aside within 20 s, one of them for another symptom. All came back. |
| Weighted forwarding | A coordinator's share fell from 10 of 51 to 4 of 66 while it crawled, and from 13 of 43 to 0 of 54. |
| Merged shuffles, relayed lists | A scan of 2.3 GB on 72 workers switches both on. **This is thin:** only two merged queries are known to have met a loss, and 39 lists were relayed, of which none failed. |
| The clouds' notices | All three were heard from mocks. Two of AWS's were not, at a load of 700: one worker's requests to its mock failed, and the other's cause is unknown. Tried alone afterwards, both kinds were heard within 0.2 s. |

## Installing
A wheel was built from a clean clone around the later build's binary. Outside the checkout, its shell and its Python client each ran a query, and `holdfast demo` gave the right answer.
**The `dist` build, `make demo` and the install from a git URL were not checked.** At low priority the build had not ended after 70 minutes.

## The tests that changed
| test | as strict as before? |
|---|---|
| The rules in `check/` | Yes: they only gain checkers and floors. A denied export gets the excuse that a denied write had. |
| `test_partials`, `test_bill`, the repeated key in `test_reuse_for_viewers`, the unit test of Azure's rate (15% to 5%) | Stricter |
| `test_restored_writes`, `test_write_faults`, `test_broadcasts`, `test_sql`, `test_docs`, the search's query | Yes |
| `test_names`, `test_witness` | Nearly: they allow as many more requests as the coordinator has counted hedges. |
| `test_cascade[patient]`, `test_planning_limits` | The same assertions, but nodes run at a high priority. They no longer meet a starved node. |
| `test_bloom_filters` | The same assertions. The store now refuses writes until the kill, so that the keys are sure to be lost. |
| `test_sharing`, the backlog on one coordinator | **Looser in one bound.** The 22.5 s of accepted work are now reckoned by the dearest query, not the cheapest, and scaled by the worker's share of a core. It gains a bound on `Retry-After`. |

## After the last fix
These ran on `b3a4b8fd`, with seed 802950000. `make test` and `make demo` passed on it too.

| | |
|---|---|
| Two recorded runs under faults | 2,017 answers checked, and no objection. All seven mechanisms acted. |
| The simulator | None of 25,000 seeds broke a promise. |
| The differential search | None of 485 queries failed, and every optimization acted. |
| The scripts of earlier bugs, started for two minutes | 203 passed, one ran out of time, and 125 were not reached. |
