# A running cluster of 0.2 was upgraded under load

`tests/test_upgrade.py` upgrades to the same code under another number, and `tests/test_earlier_builds.py` opens what a stopped 0.2 has stored. Neither
runs two real releases on one ledger, so that was done apart from the tests: from `30fea0d4` to `099dc389`, by the steps of docs/operations.md.

**Method.** Each fleet had three coordinators, one of them stable, and two workers, on one machine, with users, three members of etcd and SeaweedFS. Ten clients ran
TPC-H, exports, small and large `INSERT`s into a warehouse and a REST catalog, and chains of `CREATE`, `RENAME` and `DROP`. Two of them used Trino's protocol. A paused result, a half-read
export and a write that was sent but not started were begun on the old fleet and finished on the new. Each count of a table had to show every `INSERT` acknowledged before it, once and whole.
At the end, on fresh nodes, each statement of our own API was sent again under its id and read again. DuckDB judged the reads, PyIceberg read the REST table, and each id had to have one audit line.

| meanwhile | statements read again | `INSERT`s | failed with `VERSION_GONE` |
|---|---:|---:|---:|
| Nothing fails | 188 | 92 | 0 |
| A coordinator and a worker of each fleet are killed before the notices | 321 | 158 | 0 |
| A new coordinator and an old worker are killed after the notices | 348 | 167 | 0 |
| An old coordinator is killed then too | 737 | 285 | **2** |
| The same kills, but the notices wait until the old coordinators are idle | 327 | 150 | 0 |
| An old coordinator is paused, and wakes 70 s after its peers have gone | 1,275 | 484 | 0 |
| All old coordinators are killed | 482 | 228 | 2 |
| All are paused for 70 s, and get requests again when they wake | 985 | 326 | 3 |
| The new fleet is retired instead, before the archive begins | 173 | 91 | 0 |

No row was lost or doubled, no page changed, and no id was forgotten. The archive waited for each paused coordinator. The fifth run was repeated with `95387192` as the new build, and ended the same.

**What it changed.** The steps gave every old coordinator its notice at once. One that has a notice takes over nothing, so for as long as the longest query ran, the
reclaim of one spot machine failed its queries. The steps now wait until the old coordinators are idle. A change to the code would not have helped this upgrade, since the old release decides.

**Not tried:** a pause of over an hour ([its limits](bugs/cluster/archive-old-coordinator-wakes.md)), TLS, and Kubernetes.
