# A coordinator of 0.2 that wakes after an hour of an upgrade can overwrite a query's pages, or run an `INSERT` again
Kind: outcome. State: open.

**Found by** a tester.

**Showed.** Four coordinators of `30fea0d4` were paused for 66 s, each just after it had asked etcd for the verdict that shuts it out. Their clients repeated
their requests at a new coordinator, which ran and archived them. Each old one then woke with the first tries in its sockets, and worked for half a second.
All four `INSERT`s were made twice, and the pages of complete reads were overwritten, or deleted after a cancel. Paused at a random moment, sixteen others only
answered 404 or 201 for used ids, for some milliseconds.

**Cause.** The archive began after a minute's silence. An earlier release looks at the verdict twice a second, and not before it acts.

**Fix.** In part. A silent coordinator of an earlier release is remembered in `silent/`, and waited for for an hour. And the archive begins by
putting the highest number in the store's `cluster/sequence`, which `30fea0d4` reads before each commit.

**Cost.** If an old coordinator's machine vanishes during an upgrade, nothing is archived or expires for an hour. To wait for ever would fill the ledger.

No full fix is possible. The only condition of an acceptance by 0.2 is that the id has no key in the ledger. So to fence one that may wake at any time, the ledger would have to keep a key for every id, which is
what the archive is there to end. One that wakes after over an hour, or whose peers had forgotten it before the first new coordinator started, still has its half
second for reads, and can overwrite their pages. It commits only if it is `6e38e5b`, if the store takes over 3 s to give the number, or if it was paused while writing the number.
Other names for the new release's pages would not do either, since 0.2 deletes what its own log does not name from a query's folder. Only the store and the catalog can refuse a process that checks nothing, and Holdfast does not issue their keys.

**Workaround.** During an upgrade, kill every old coordinator that is paused or cut off. If one cannot be reached, revoke its keys to the store and the catalogs.

**Test.** `tests/known_issues/test_cluster.py::test_an_id_stays_taken_for_a_coordinator_of_an_earlier_release_that_is_paused_for_hours` shows that the key goes. It runs no build of 0.2. For what is fixed:
`tests/faults/test_archive.py::test_the_archive_waits_for_a_paused_coordinator_of_an_earlier_release_and_then_stops_its_commits`
