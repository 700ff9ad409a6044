# Nested namespaces could not be reached on Apache's REST server 1.11
Kind: promise. State: fixed.

**Found by** running the tests of the commit against that release.

**Showed.** Each request for a nested namespace got 400. One such namespace anywhere in the catalog also kept a write in doubt from finding its table.

**Cause.** The server announces `namespace-separator` in `/v1/config`, and refuses the default, `%1F`, in a path.

**Fix.** The announced separator is used, as it is given.

**Test.** `tests/faults/test_idempotency_keys.py::test_a_nested_namespace_is_named_with_the_separator_that_this_server_asks_for`
