# An owner that reached only sick workers failed queries for good
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** Twelve sound queries got a final `PERMISSION_DENIED` within half a second. Three workers of eight were refused the tables. The owner
had just started, cut off from the machine of one sound worker, and the other four had notices.

**Cause.** A file was blamed when every worker had refused it, and that meant those which the owner had at that moment. It had set two aside for
these very files, and took one back as its last worker.

**Fix.** The verdict is put off, and the task goes on round the fleet, while any of these holds (`scheduler/owner/attribution/mod.rs`):

- A peer's heartbeat names a worker that the owner has never met or has given up, or counts more workers. It names up to 16, silent ones included.
- The owner has just started.
- The error is a denial, a worker is too sick to answer, and every witness has been wrong about a file within ten minutes.
- An eighth of the workers have left in the last 30 s, or any has while workers differed in which files they may use. A peer's word for that
  counts too, and so does a takeover after which a worker has yet to answer. A cluster may never settle, so these reasons hold for 30 s
  only, or a third of `--stall-seconds` if that is less.

The log says when the wait began. In the first form of this fix each new owner waited afresh, so that under churn a query on a damaged file never
ended. Giving a worker that is set aside 10 s to get well did the same, as a tester found, and was undone.

**Cost.** In those cases a file that is really forbidden, damaged or gone fails its query later. If a worker stays cut off from the owner alone,
the error comes after `--stall-seconds`, and is retryable. A heartbeat has up to about 150 bytes more, and the log two new kinds of
entry, which earlier versions skip. A worker that no coordinator has heard
from for 40 s still counts as gone.

**Test.** `tests/faults/test_sick_workers.py::test_no_file_is_blamed_by_an_owner_that_is_cut_off_from_the_sound_workers`,
`::test_no_file_is_blamed_while_the_only_sound_worker_is_being_replaced`, `crates/simulator/scenarios/sound-workers-out-of-sight.txt`,
`crates/simulator/scenarios/sound-workers-being-replaced.txt`, `crates/simulator/scenarios/last-sound-worker-being-replaced.txt`,
`crates/simulator/scenarios/new-owner-meets-the-sick-first.txt`, `crates/simulator/scenarios/new-owner-and-a-silent-worker.txt`,
`crates/simulator/scenarios/bad-file-under-takeovers.txt`, `crates/simulator/scenarios/bad-file-beside-a-worker-without-the-store.txt`,
`crates/simulator/scenarios/only-writer-stays-sick.txt`,
`crates/simulator/scenarios/only-writer-loses-the-store.txt`
