# On a REST catalog without idempotency keys, a late request of a `CREATE TABLE` brings a dropped schema back until the next sweep
Kind: outcome. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** The schema was listed after its `DROP`. It vanished again with the next sweep, though a `CREATE SCHEMA IF NOT EXISTS` had been complete meanwhile.

**Cause.** Apache's server makes up a namespace for the private table that the late request creates. Listings and `CREATE SCHEMA` take that for the schema.

**Fix.** In part. A `CREATE SCHEMA` that finds a namespace with no properties and only private names in it gives it a property, so it stays. Listings still show the schema until the next sweep.
The request has no condition on its namespace. And a real schema without properties, in which only a private name is left, gives the same answers, so hiding the one would hide the other.
That needs no fault: a writer that may not set a schema's properties passes through this state in each first `CREATE`. It would also cost every listing a request for each schema.
To create the table in a private namespace would make up only that, but servers which tie a table's location to its namespace would refuse every `CREATE`.

**With idempotency keys.** Fixed, for the lifetime of the [keys](../idempotency-keys.md): any later try sends the request under the first one's key. A `CREATE` that fails before that, as when its schema is dropped meanwhile, leaves the first copy as it is without keys.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_late_request_of_a_create_brings_back_no_dropped_schema`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_schema_that_is_created_over_what_a_late_request_has_left_stays`. With keys:
`tests/faults/test_idempotency_keys.py::test_a_late_request_of_a_create_brings_back_no_dropped_schema`
