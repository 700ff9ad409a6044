# `CREATE OR REPLACE` ignored `format_version`
Kind: promise. State: fixed.

**Found by** an independent test of writes.

**Showed.** The table kept its version, and one of version 1 went on refusing `DELETE`.

**Cause.** The intent lacked the property.

**Fix.** A replacement raises the version as `SET PROPERTIES` does, and refuses to lower it.

**Test.** `tests/test_transitions.py::test_a_replacement_takes_its_format_version`
