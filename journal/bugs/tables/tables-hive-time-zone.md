# Hive's timestamps were off by its writer's time zone
Kind: wrong. State: fixed.

**Showed.** Midnight in Los Angeles was read as 08:00.

**Cause.** Hive moves INT96 timestamps to UTC, and they were not moved back.

**Fix.** They are moved back if the footer has `writer.time.zone`, as since Hive 3.1.2. A zone that we do not know is
refused. Older files do not record it, so no reader could tell: they are read as stored, as Trino does by default. The test
imitates the footer; no Hive 3 was run.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `hive_zone`
