# An old disk passed `holdfast check-disk` by a note from an earlier start
Kind: loss. State: fixed.

**Found by** an independent test of [the comparison of logs](../../old-disks.md#comparing-all-logs).

**Showed.** All of etcd is restarted in a quiet cluster, and later loses power within a second of the next change. An old disk and a lagging member then started without waiting for the member that had that change.

**Cause.** The notes of the logs' ends go by the store's sequence number, which had not moved. So a member that was down still had a note, of a log that had grown since.

**Fix.** A check writes its note anew at each look. A peer's note counts only once it has been seen to change, or the peer runs. That takes no clock.

**Test.** `tests/faults/test_old_disks.py::test_after_a_power_cut_the_logs_are_compared`
