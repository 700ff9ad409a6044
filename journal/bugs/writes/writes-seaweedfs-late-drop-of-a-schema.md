# With SeaweedFS's catalog a late `DROP SCHEMA` destroyed the tables of the next schema of its name
Kind: loss. State: fixed.

**Showed.** A request is held up, a second one finishes the statement, and the schema is created again. If the first arrives once a table has moved out of it,
or ten names have come and gone, the files of all its tables are deleted. And with no fault at all, `DROP SCHEMA` deleted the files of a table that had
moved out, if another engine had given the schema a `location`.

**Cause.** The server looks for tables only among the first ten entries of the schema's folder, where every name that was ever used leaves one, and
then deletes the folder. A schema's `location` is kept, and not heeded.

**First attempt.** A `DROP SCHEMA` that ends with a request unaccounted for leaves a private namespace as a warning. Each statement looks for that, and gives its schema
a private view that comes first in the folder, so the server refuses the late request. `DROP SCHEMA` removes that view last. It also takes the folder from the
schema's name. [A schema that only other engines have used](../writes-15-seaweedfs-renames-race.md) has no guard, nor has one where Holdfast may create no namespace or view.

**Cost.** Only with that server: one more look for each statement. After such a drop, which a takeover makes too, the warning stays, and other engines
cannot drop a schema of that name in which Holdfast has written.

**Found by** the reviewer of another fix, reading the server's source.

**Fix.** The private view is gone again. `DROP SCHEMA` is refused on that server by default. Where it is allowed, it is sent once, and is never `complete` while the schema is there. See [the redesign](../../rest-commit.md).

**Test.** `tests/faults/test_unknown_commits.py::test_a_request_without_a_condition_is_sent_once_and_may_take_effect_after_the_end`
