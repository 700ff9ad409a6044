# About 8,000 idle, unauthenticated connections to a node keep everybody else from connecting
Kind: hang. State: open.

**Found by** an attacker.

**Showed.** With 4,000 a new connection waited 2 s, and with 8,000 it timed out. Those that were open already were served at once.

**Cause.** A node keeps 2,048 connections that have shown no token, and gives each a second before it is evicted. So it accepts no more than that in a second, and the
kernel drops the rest, whoever sends them.

**Fix.** Not tried. A shorter grace would evict users on slow links, who are strangers until they have sent their token. Evicting by address does not help behind a proxy.

**Workaround.** Limit the connections of each address in a firewall.

**Test.** `tests/known_issues/test_security.py::test_a_user_does_not_wait_behind_the_silent_connections_of_a_stranger`
