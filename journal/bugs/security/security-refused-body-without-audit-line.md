# A statement whose body was too large or malformed had no line in the audit log
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A known user's statement of over 4 MiB, or with an unknown `class`, was refused without a trace.

**Cause.** The body was refused before the handler that writes the line.

**Fix.** Both front ends write a line, without a text.

**Test.** `tests/test_audit.py::test_a_statement_whose_body_is_refused_has_its_line`
