# Under a second name, errors and listings told of a denied table
Kind: hole. State: fixed.

**Showed.** Through a link, the error about a damaged file gave its path, with a hidden partition's value. Time travel told of a denied table's history, and
`SHOW TABLES` of a folder within a warehouse named its denied tables.

**Found by** an attacker with the source.

**Cause.** The other names were learned only from a pin that succeeded.

**Fix.** A pin tells where the table lies even if it fails, and the rules for all names are applied before its outcome is. Listings look for other names too.

**Cost.** Where a rule could take something, a listing reads its folder twice and the roots of the others once.

**Test.** `tests/test_second_names.py::test_no_error_or_listing_tells_more_under_a_second_name`
