# A replayed `CREATE TABLE` could leave a hidden table that nobody can load, and that held up other statements
Kind: promise. State: fixed.

**Found by** one timeout of `tests/faults/test_rest_commits.py::test_any_one_request_may_be_lost_repeated_or_late`. An earlier test replays several copies of a failed `CREATE` in the same catalog.

**Showed.** A private name stayed in a REST catalog for good, without its metadata file. Its schema could not be dropped. Every search of the catalog, as by a `CREATE` that has lost an answer, waited for it until `--stall-seconds`.
No rows were lost: the table had never had a public name.

**Cause.** The collector drops the private name of a failed `CREATE`, and then clears its folder. A late request that arrived in between made the name again, and lost its file. Later sweeps had to load a name before they dropped it.

**Fix.** A statement's private name whose metadata file is missing is dropped, without a purge. The collector looks for one after it has cleared the folder, and at each later visit.

**Test.** `tests/faults/test_withdrawn_tables.py::test_a_replayed_create_that_has_no_metadata_does_not_stay_in_the_catalog`
