# A coordinator of 0.2 that wakes after an hour of an upgrade can overwrite a query's pages, or run an `INSERT` again
Kind: outcome. State: fixed.

**Found by** a tester.

**Showed.** Four coordinators of `30fea0d4` were paused for 66 s, each just after it had asked etcd for the verdict that shuts it out. Their clients repeated
their requests at a new coordinator, which ran and archived them. Each old one then woke with the first tries in its sockets, and worked for half a second.
All four `INSERT`s were made twice, and the pages of complete reads were overwritten, or deleted after a cancel. Paused at a random moment, sixteen others only
answered 404 or 201 for used ids, for some milliseconds.

**Cause.** The archive began after a minute's silence. An earlier release looks at the verdict twice a second, and not before it acts.

**Fix.** [There is no rolling upgrade from 0.2 any more](../../floor-for-upgrades.md). Its ledger is refused until `holdfast adopt --move` has said that
all its coordinators are gone. No wait could do that: 0.2 accepts any id that has no key in the ledger, and the archive is there to remove those keys.

**Cost.** An upgrade from 0.2 stops the cluster. An operator who leaves an old coordinator paused, and says that it is gone, still gives it half a second for reads.

**Test.** `tests/test_earlier_builds.py::test_what_an_earlier_build_has_stored_opens_whole`, and
`a_ledger_without_an_archive_needs_the_operator_only_if_it_has_a_trace_of_an_earlier_release` in `crates/ledger/tests/contract/pairing.rs`
