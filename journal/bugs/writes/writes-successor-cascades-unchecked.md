# On SeaweedFS, `DROP SCHEMA ... CASCADE` dropped the tables and kept the schema after a takeover, or if a table had been moved out
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** The statement was waiting for a reader when its owner was lost. The successor dropped the tables at once, and ended with `COMMIT_UNKNOWN`. So did a first owner, if a table that was renamed into another schema had its files in this one's folder.

**Cause.** The check that the folder may go ran only before any takeover, [like an expiry's](writes-successor-expires-unchecked.md). And only the last step looked for tables that had moved.

**Fix.** Each try checks until the log has a note of the first step, and the check looks for such tables too. If every coordinator has been restarted, a refusal is `COMMIT_UNKNOWN`, since a restored ledger may have forgotten that note.

**Test.** In `tests/test_valid_writes.py`: `test_a_successor_drops_no_table_of_a_schema_on_seaweedfs_that_a_query_reads`, and the next
