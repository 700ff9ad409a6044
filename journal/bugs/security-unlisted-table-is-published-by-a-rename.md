# A table that no rule allows becomes readable when it is renamed to a name that a rule's `table` allows
Kind: hole. State: open.

**Found by** an independent test of [bindings](../bindings-of-rules.md).

**Showed.** The rules allow a user one schema or table, and end with `allow = []` or with nothing. A table that is moved there is readable by the user.

**Cause.** Only a rule for some schemas or tables followed a table.

**Fix.** Made for schemas: the lack of a rule now follows a table into a schema that is allowed as a whole, unless `renamed_from` accepts it. For that, a table is bound
whenever a statement meets it while some other schema is allowed. The binding says which rules allowed it when it last had the name, so that a rule can be moved along with its schema.

It cannot follow to a rule with a `table`. With only `orders` allowed, renaming `pay` to `orders` is the very statement by which `orders_new` is swapped in each night,
and nothing in the rules or the tables tells the two apart. For that reason the denial of a whole schema does not follow a rename within it either.

Nor does it follow a folder to another catalog, or follow at all if the rules name only catalogs. The same move is how a catalog is migrated, and how a landing folder is published, so to close it would lock their readers out.

**What is left** takes a table that is closed only by the lack of a rule, or by one for its whole schema or catalog, and a writer who renames it to a name that a rule allows.
No engine can do better: the slip and the nightly swap are one statement on like tables under one rule, and whoever may send it may also copy the rows there.

**Workaround.** Deny the table by name.

**Test.** `tests/test_moves_and_rules.py`; `tests/known_issues/test_other_names.py::test_a_table_that_no_rule_allows_stays_closed_when_it_is_moved`
