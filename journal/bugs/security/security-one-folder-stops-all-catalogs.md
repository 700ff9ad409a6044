# With rules, one folder that could not be read stopped the tables of all catalogs
Kind: promise. State: fixed.

**Showed.** While the root of any folder of tables gave an error, or had a link with a tab in its name, every query got 503, an admin's too. A link called `_source`,
which no reader follows, denied its table.

**Found by** an attacker with the source.

**Cause.** [The search for other names](security-second-names.md) read every root for every pin, and looked at names that are no table's or file's.

**Fix.** It looks only in catalogs where a rule could take something from this user, and passes over such names. The error names the catalog.

**Cost.** A user from whom such a rule could take something still gets 503, since the rights cannot be established.

**Test.** `tests/test_second_names.py::test_a_folder_that_cannot_be_read_stops_only_those_whose_rights_depend_on_it`
