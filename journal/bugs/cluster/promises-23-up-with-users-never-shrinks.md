# `up --max-workers` with `--users` never shrank
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Each of its notices got 401.

**Cause.** A worker takes a notice over HTTP only from an admin, and `up` has only the cluster's secret.

**Fix.** `up` sends SIGTERM. A sibling: it could drain a worker that somebody else had started. Now it counts and drains only its own.

**Cost.** The notice is `--notice-seconds` long, and no longer 120 s.

**Test.** `tests/test_up.py::test_up_shrinks_though_its_workers_take_notices_only_from_admins`
