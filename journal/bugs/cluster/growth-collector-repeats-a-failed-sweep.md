# When a bulk delete timed out, each sweep read every bundle of a long query again
Kind: promise. State: fixed.

**Found by** an independent test of a long query under churn.

**Showed.** 376,000 GETs in 183 failed sweeps.

**Cause.** A request deleted a thousand keys, which took that store longer than the 7 s for which we wait. The sweep kept nothing of the directories that it had read.

**Fix.** Every bucket deletes 100 keys in a request, and four requests at once. The collector remembers which outputs a bundle has.

**Cost.** Ten times as many requests to delete.

**Test.** `tests/faults/test_collector.py::test_garbage_goes_though_the_store_cannot_delete_a_thousand_objects_in_time`, `tests/faults/test_collector.py::test_a_sweep_that_cannot_delete_reads_no_bundle_again`
