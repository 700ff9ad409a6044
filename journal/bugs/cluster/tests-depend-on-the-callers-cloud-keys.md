# Two tests pass only if the caller's environment has cloud keys
Kind: promise. State: fixed.

**Found by** CI.

**Showed.** Both passed in a shell that had made-up keys, and timed out on a machine without any.

**Cause.** Nodes inherit the environment of the tests. These two gave a coordinator an endpoint and no keys, so it looked for keys at the cloud's metadata service.

**Fix.** `tests/conftest.py` removes the caller's cloud settings, and gives every test made-up keys and a loopback endpoint.

**Test.** `tests/test_rules_under_faults.py::test_a_table_that_is_not_supported_lifts_no_rule_and_stops_no_other`, from a shell without keys.
