# Rows that DuckDB had deleted came back if the table's partitioning had changed since they were written
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** After `SET PARTITIONED BY` and a `DELETE` by DuckDB 1.5.5, a deleted row was there: always in version 2, and under a filter in version 3. Spark and Trino show
it too.

**Cause.** DuckDB files each delete under the table's latest spec, against the specification. It names the data file in bounds with another id than Iceberg's.

**Fix.** Those bounds are read too, and a manifest of deletes is ruled out only if all data that is read has its spec. Its entries may also lack that spec's partition, which failed a quarter of such tables with `CORRUPT_FILE`. A delete that names its file needs none.

**Cost.** A scan over files of several specs reads all manifests of deletes.

**Test.** `tests/test_iceberg.py::test_a_delete_that_is_filed_under_a_later_spec_applies_to_the_file_that_it_names`, and the next there
