# Among files that each have only some columns, a harmless column is taken for a restricted one
Kind: promise. State: open.

**Found by** an independent test of [the rules that follow files](../rules-that-follow-files.md).

**Showed.** With files `(id, email)`, `(id, url)` and `(id, email, plan)`, both `url` and `plan` were hidden with `email`, and under a mask the table was refused.
A table that had imported `env=prod/landing/0.parquet` came under the rule for `env=prod/pay`.

**Cause.** `plan` inherited the former names of `url`, with which it shares no file. And any folder with `=` in its name passed for a partition, so that the folder around it stood for the file.

**Fix.** In part. A column gets no name of one with which it shares a file, and only the last folders of a path count as partitions.

What is left takes a new column that has shared no file with a restricted one of its kind of type, as `url` here. Those files are the same as those of a writer that has renamed it, and no engine can tell which it was.
Likewise an import from `raw/day=1` still comes under the rule for a table in `raw/pay`, since one folder stands for all partitions.

**Workaround.** Add the name that the coordinator's log gives to the rule's `reused_names` or `renamed_from`.

**Test.** `tests/known_issues/test_false_alarms.py::test_a_column_that_only_other_sparse_files_have_is_shown`. For what is fixed:
`tests/test_files_and_rules.py::test_among_sparse_files_a_column_that_shares_one_with_the_hidden_column_is_shown`;
`tests/test_files_and_rules.py::test_an_import_from_beside_a_denied_table_is_readable_below_a_folder_that_looks_like_a_partition`
