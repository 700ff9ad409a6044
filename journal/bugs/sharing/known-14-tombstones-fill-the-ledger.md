# One user, within the share, can fill the ledger with tombstones
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With a quota of 8 MiB, a share of half that and a retention of 1 s, one user's `SELECT 1`s filled etcd, and everybody got 503.
At the defaults the share allows tombstones of 100 MiB a day, which stay for 30 days, against a quota of 2 GiB.

**Cause.** A user's count (`ledger/retire.rs`) ends at a query's expiry, while its tombstone (`expiry.rs`) stays for `--tombstone-days`.

**Fix.** Each tombstone has an empty key under its user's name, and counts as 600 bytes of the share. Those that an earlier release has left
are not counted.

**Cost.** A tombstone takes about half as much again, under the new key `user-graves/`. With the defaults, one user is refused beyond about
48,000 queries a day for a month.

**Test.** `tests/test_bounds.py::test_a_users_tombstones_count_against_the_share`
