# Through REST a table whose metadata the server could not read was taken for absent, and a new one was deleted
Kind: loss. State: fixed.

**Found by** a tester of the core.

**Showed.** For a second, loads were answered with a 404 of the type `FileIOUnknownHostException`, as Polaris's source has it. A `CREATE TABLE AS` was `complete`, never
got its name, and was collected. A `DROP TABLE IF EXISTS` was `complete` and dropped nothing. The answers came from a proxy.

**Cause.** Any 404 or 400 in the catalog's words counted as absence, and absence is a receipt.

**Fix.** Unless the error's type is the protocol's own for that, the relation is absent only if the schema's listing lacks it too (`rest/client.rs`). Otherwise the catalog is unavailable.
Where we may not list, the error is believed as before.

**Cost.** A listing for each miss, on a server that has other words for it. While the server cannot read one table, listings of its schema's columns fail.

**Test.** `tests/faults/test_rest_commits.py::test_a_new_table_that_the_catalog_cannot_read_is_not_taken_for_published`, and the next there
