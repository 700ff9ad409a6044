# A rule on a server's table does not hold where a folder or another URL reaches its files
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A table that is denied in a REST catalog is read as a folder below `--tables`, if the rules allow that name. The same holds for Hive and Glue, and between
two servers, or two spellings of one server's address. It takes an operator who has set up both.

**Cause.** [Other names](security-second-names.md) are found by where a table lies, and no server can be asked which table lies somewhere.

**Fix.** `catalog/server_locations.rs` keeps the locations of a server's restricted tables. Loading them for each query would make all queries wait for all catalogs, and a plain index would miss new tables.
So the server is listed again whenever a place is read for the first time, and otherwise in the background. Only files that were readable a moment before, or a table that moves to a folder which is not named after it, wait for that.

**Cost.** A restricted user's first read on a coordinator loads each such table of the other servers, and the first read of each table lists their schemas. While a server is down, such first reads get 503.

**Test.** `tests/test_second_names.py::test_a_folder_or_another_url_leads_round_no_rule_on_a_table_of_a_server`
