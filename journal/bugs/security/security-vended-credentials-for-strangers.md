# Without a cluster secret, anybody got the credentials that a catalog vends
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** One request to `/internal/credentials`, with a table's name and folder, gave keys to write there.

**Cause.** Where there is no secret, every caller passes for a node.

**Fix.** There the caller must show a random key that the nodes keep in the store.

**Cost.** One more object, `cluster/key`, and two reads of it for each renewal, which so waits for the store. While such a cluster is upgraded, old workers get credentials only from old coordinators.

**Test.** `tests/catalogs/test_credentials.py::test_a_cluster_without_a_secret_gives_no_stranger_what_a_catalog_vends`
