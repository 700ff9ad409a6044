# Through REST two racing `DROP SCHEMA`s were both `complete`
Kind: outcome. State: fixed.

**Showed.** With no fault at all, once [a refusal was no longer believed](writes-04-verdicts-by-guess.md).

**Cause.** "Not found" answers both the loser of a race and a request that a gateway has repeated, and a dropped namespace keeps no receipt.

**Fix.** Each statement first gives notice in a private namespace that is named for the schema. After "not found" it is `complete` only if it
was alone there. Another engine gives no notice: see [what is left](../writes-33-late-views-and-schemas.md).

**Cost.** Two more changes, about seven more looks and a note for a `DROP SCHEMA`.

**Test.** `tests/faults/test_rest_commits.py::test_of_two_statements_that_drop_one_schema_only_one_is_complete`
