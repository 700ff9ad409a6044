# A `.DS_Store` in the ledger's folder stopped the audit log for good
Kind: promise. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** With such a file in `ledger/audit/`, no ended query got its line. In `ledger/graves/` it kept tombstones from being forgotten.

**Cause.** Every file was a key, and a hidden one sorts first in its queue, where it could not be decoded.

**Fix.** Hidden files are no keys.

**Test.** `tests/faults/test_mistakes.py::test_hidden_files_in_the_ledgers_folder_stop_neither_the_audit_log_nor_expiry`
