# A takeover charged a query's running tasks to its CPU quota again
Kind: promise. State: fixed.

**Found by** an independent test of CPU quotas.

**Showed.** A group with a quota of 12 s was held back when its worker had used 10.8 s, of which about 8 s had been charged twice.

**Cause.** An attempt reports all that it has used so far. Its first report to a new owner counted as new work.

**Fix.** That report is not charged, and later ones are charged what they add.

**Cost.** What an adopted attempt uses between its last charge and that report is free.

**Test.** `tests/test_quotas.py::test_a_takeover_charges_no_cpu_time_again`
