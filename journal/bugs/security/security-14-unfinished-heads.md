# A stranger's unfinished heads ended a node, and one user's connections kept all others out
Kind: crash. State: fixed. Also: security-16

**Found by** an outside check of `6e38e5b`.

**Showed.** 6,000 heads of 400 KB ended a worker and a coordinator. With one user's idle connections at `--max-connections`,
nobody else got in.

**Cause.** Only strangers' connections were counted, and only by number.

**Fix.** `net/connections.rs` keeps an account for each user and one for all strangers, of connections and of the bytes in their
buffers, counted beneath TLS. An account with too many bytes loses its largest connection. A full port closes a stranger's, or
else one of the user who has most.

**Cost.** At most 2,048 connections at once may be yet to show a token. Further ones wait in the backlog.

**Test.** `crates/net/tests/port.rs::strangers_cannot_keep_many_long_heads_unfinished`, `::one_users_connections_keep_nobody_out`
