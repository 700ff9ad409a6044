# Through REST `DROP TABLE IF EXISTS "a%20b"` was `complete`, and left another engine's table of that name
Kind: outcome. State: fixed.

**Found by** a tester of the connectors.

**Showed.** `SHOW TABLES` gave the table before and after.

**Cause.** A name with `%`, a slash or a control character is never sent, as a server may decode it and use it as a path. So it counted as absent.

**Fix.** A `DROP` or `RENAME` of such a name, or in such a schema, is refused with `NOT_SUPPORTED` if the catalog lists it.

**Test.** `tests/faults/test_rest_commits.py::test_a_name_that_cannot_be_sent_does_not_pass_for_absent`
