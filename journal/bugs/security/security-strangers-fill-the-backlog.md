# About 8,000 idle, unauthenticated connections to a node keep everybody else from connecting
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** With 4,000 a new connection waited 2 s, and with 8,000 it timed out. Those that were open already were served at once.

**Cause.** A node keeps 2,048 connections that have shown no token, and gives each a second before it is evicted. So it accepts no more than that in a second, and the
kernel drops the rest, whoever sends them.

**Fix.** A connection that has sent nothing has no buffer, and takes no stranger's place. Those that have begun to speak queue in the node, and not in the kernel.
And 1,024 evictions without a pause mark a flood. In a flood the oldest connection of the address that has most makes way at once, so the port accepts at full speed, and a slow
user at another address keeps its place. A burst of honest clients causes no evictions, and so keeps its grace.

**Cost.** In a flood, a user who shares its address must send its token before 2,048 further connections have arrived.

**Test.** `tests/test_bounds.py::test_a_user_does_not_wait_behind_the_silent_connections_of_a_stranger`, and
`crates/net/src/connections.rs::a_burst_of_strangers_has_its_grace_and_a_flood_makes_way_at_once`.
