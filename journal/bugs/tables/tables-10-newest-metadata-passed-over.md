# A table that was read by location gave an older commit if its newest metadata file had an unusual name
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Deleted rows were back.

**Cause.** Files were ignored unless a UUID followed their number.

**Fix.** Anything may follow it. A file without a number refuses the table if it is not older than the current one, or if the hint names
it, but for the temporary file of a Hadoop commit. Siblings: a folder with only such files was read as plain Parquet, and a new table
in a dropped one's folder went unnoticed within one second. Both are refused.

A numbered file whose commit failed in a catalog has the same name and contents as one that succeeded, and only the catalog records
the difference. No reader of the folder can tell, so docs/tables.md still says to use the catalog.

**Test.** `crates/formats/src/iceberg/tests.rs::a_later_metadata_file_is_never_passed_over`
