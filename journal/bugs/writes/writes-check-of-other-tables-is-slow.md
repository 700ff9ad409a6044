# An expiry took over 20 s beside a few hundred other tables in a bucket
Kind: hang. State: fixed.

**Found by** the harsh check, and the hour-long one.

**Showed.** In the sieges of seed 64637, `expire_snapshots` took 23 s in the median in the warehouse, and 15 s through REST. Under churn no owner lasts that long, so one was taken over 20 times and outlasted its client's 180 s.

**Cause.** An expiry [checks every other table](../../deletion-gate.md) before its commit and again before it deletes, in up to four passes. A pass loaded 8 tables at a time. Checks that ran side by side shared their loads of Iceberg tables, but each listed every plain folder for itself.

**Fix.** A pass loads 32 tables at a time, and looks into plain folders are shared too. [The journal](../../long-checks-of-0.4.md) has the times since.

**Test.** `tests/faults/test_deletion_faults.py::test_an_expirys_check_looks_into_many_folders_of_tables_at_a_time`. None counts the shared looks.
