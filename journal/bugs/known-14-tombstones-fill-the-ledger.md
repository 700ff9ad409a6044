# One user, within the share, can fill the ledger with tombstones
Kind: hang. State: open.

**Showed.** With a quota of 8 MiB, a share of half that and a retention of 1 s, one user's `SELECT 1`s filled etcd, and everybody got 503.
At the defaults the share allows tombstones of 100 MiB a day, which stay for 30 days, against a quota of 2 GiB.

**Cause.** A user's count (`ledger/retire.rs`) ends at a query's expiry, while its tombstone (`expiry.rs`) stays for `--tombstone-days`.

**Fix.** Not tried yet. Count tombstones.

**Test.** `tests/known_issues/test_known.py::test_tombstones_count_against_a_users_share`
