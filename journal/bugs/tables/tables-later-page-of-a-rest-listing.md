# A REST catalog's refusal of a later page ended its listing
Kind: wrong. State: fixed.

**Found by** an independent test of services that misbehave.

**Showed.** `SHOW` lacked tables, `CREATE TABLE IF NOT EXISTS` hid a table with capitals behind an empty twin, and `remove_orphan_files` deleted a file of a table that it had not seen.

**Cause.** A 400 or 404 meant "no such namespace" on every page. Glue's listings had the same mistake.

**Fix.** One loop reads all of a REST catalog's listings, and any failure of a later page fails it ([journal](../../proof-of-absence.md)).

**Test.** `tests/catalogs/test_false_answers.py::test_a_rest_catalog_that_lists_in_pages`
