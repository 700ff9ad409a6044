# Through REST, a late request of a `CREATE TABLE` brings a dropped schema back, and a `CREATE SCHEMA IF NOT EXISTS` is then undone
Kind: outcome. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** The schema was listed after its `DROP`. It vanished again with the next sweep, though a `CREATE SCHEMA IF NOT EXISTS` had been complete meanwhile.

**Cause.** Apache's server makes up a namespace for the private table that the late request creates. Listings and `CREATE SCHEMA` take that for the schema.

**Fix.** Not tried yet.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_late_request_of_a_create_brings_back_no_dropped_schema`.
