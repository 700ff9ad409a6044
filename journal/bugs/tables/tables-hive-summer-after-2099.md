# Hive's summer timestamps after 2099 were an hour off
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Noon of 1 July 2100 in New York read as 11:00.

**Cause.** Arrow's rules for zones end in 2099.

**Fix.** A later day takes the offset of the same day of the week and year before then.

**Test.** `tests/test_messy_files.py::test_hives_summer_time_goes_on_after_2099_and_ducklake_is_refused`
