# One REST catalog's credential went to every other
Kind: hole. State: fixed.

**Showed.** `ICEBERG_CREDENTIAL` and `ICEBERG_TOKEN` were sent to each catalog that had none of its own.

**Cause.** Those variables name no catalog.

**Fix.** They go to one server at most: that of `--tables`, or else the only one without secrets of its own. Siblings: the catalogs `a-b` and `a_b` share
their variables, which is now refused if their servers differ; and a redirect takes no secret to another server.

**Cost.** A cluster that gave one secret to several servers must now set it for each catalog. The error says which variable.

**Test.** `tests/catalogs/test_credentials.py::test_a_secret_that_names_no_catalog_goes_to_one_server_at_most`
