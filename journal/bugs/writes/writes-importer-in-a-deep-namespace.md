# A table in a namespace of over eight levels lost the files that it had imported
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A `DROP` of their first table purged them.

**Cause.** The listing of namespaces stopped at that depth, and said nothing.

**Fix.** It goes on until a level is empty, and fails beyond 128.

**Test.** `tests/test_shared_files.py::test_an_importer_is_found_in_a_deeply_nested_namespace`
