# A web page could be the admin of a cluster without users
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A request with `Host: page.example` read a table of a default `holdfast up`.

**Cause.** Only `Sec-Fetch-Site` was checked, and after DNS rebinding a page's requests are same-origin.

**Fix.** Without `--users`, a node answers only to addresses, `localhost`, its own hosts and `--allowed-hosts`. A sibling:
browsers send no `Sec-Fetch-Site` to plain HTTP beyond loopback, so `Origin` is checked too. The Helm chart always has users, and
needs no change.

**Cost.** A cluster with neither users nor a secret that is reached or joined by a DNS name needs `--allowed-hosts` before it is
upgraded.

**Test.** `crates/net/tests/port.rs::without_users_a_node_answers_only_to_its_own_names_and_pages`
