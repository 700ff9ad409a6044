# With `allow-unsafe-ddl=true`, SeaweedFS's catalog can lose tables when a rename or a schema's drop is raced or late
Kind: loss. State: open.

**Showed.** Of 30 pairs of renames to one name that were sent to it at once, all 60 succeeded. No Holdfast is needed for that.

**Cause.** The server checks that a name is free and then takes it, and that a schema is empty and then deletes its folder, without a lock.
It even takes a schema for empty if the first ten entries of its folder are no tables.

**First attempt.** [One cluster's own statements go in turn](writes/writes-seaweedfs-statements-race.md), and [a schema that Holdfast uses is guarded against its late
drop](writes/writes-seaweedfs-late-drop-of-a-schema.md). The rest only the server can mend. A lock binds only those who
take it, and neither another engine, nor another cluster, nor a request that is already on its way does. The protocol has no condition that could be added to
either request, and whatever a client looks at may change before its request arrives. Nor can the loss be seen afterwards, as both are told of
success, and it looks just like a drop and a create. After a rename the loser's files stay, and can be read by their location. To register it again
[was tried](../idempotency-keys.md#without-keys): the server makes a table with a new UUID, no columns and no rows. It announces no idempotency keys.

A late `DROP SCHEMA` can still destroy the tables of a new schema of that name, if only other engines have used that. Where Holdfast may create no namespace or no view it can leave no warning or guard, so its own tables are at stake too. To guard it before it exists
was tried: the server answers 403 to a file in a schema's folder, and 404 to a view in a schema that is missing.

Any drop there deletes the table's folder. So the hidden copy that a late `CREATE` makes, or one whose connection ends in mid-rename, is never removed, and keeps its schema from being dropped. A `RENAME`
that meets another engine's commit, or loses its connection, may leave both names, and ends with `COMMIT_UNKNOWN`. Holdfast can drop either safely, but another engine cannot.
A file that is uploaded just after its schema was dropped brings the folder back, and the server then answers 500 to whoever creates that schema, until an
operator removes the folder. Such a `CREATE SCHEMA` ends with `COMMIT_UNKNOWN` after `--stall-seconds`.

**Found by** a tester of writes.

**Fix.** In part. The statements that rename or drop are refused on that server, unless its URL has `allow-unsafe-ddl=true`. With that option the server's races remain. For ten minutes after a `DROP SCHEMA` has ended with
`COMMIT_UNKNOWN`, the cluster [puts nothing into a schema of that name](../late-requests.md#renames-and-schemas). See [the redesign](../rest-commit.md).

**Precaution.** Let only one engine at a time rename, drop, tag or expire a given table.

**Workaround.** Set that option only if one cluster is the catalog's only writer, and do not reuse the name of a dropped schema.

**Test.** `tests/known_issues/test_rest_protocol.py::test_seaweedfs_keeps_tables_from_a_late_drop_of_an_earlier_schema`. The race of two renames
is within the server, where no test can force it. For what is fixed:
`tests/catalogs/test_seaweedfs.py::test_by_default_no_statement_runs_that_the_server_can_lose_a_table_by`
