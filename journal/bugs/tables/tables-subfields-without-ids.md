# A row whose fields lacked ids, in a file whose columns had them, read as NULLs
Kind: wrong. State: fixed.

**Found by** an independent test of bugs that other engines have had.

**Showed.** In a table without a name mapping. A compaction would have stored the NULLs.

**Cause.** Only a file's top level was checked for ids.

**Fix.** A field that can be found neither by id nor by name fails the read, at any depth. The first version also refused the NULLs that stand for a nested column which a file lacks.

**Test.** `tests/test_iceberg.py::test_fields_without_ids_within_a_column_need_the_name_mapping`
