"""The differences that are meant, or are Trino's defects. Each has its reason."""

import re

from ..trino.answers import Answer

# Trino fails and we answer, by a pattern for the statement.
EXTENSIONS = {
    r"\b(array|row)\(.* (<|BETWEEN) ": "an order of arrays or rows that a NULL leaves open is NULL, by the standard",
}
# Both answer, or only Trino does.
EXCEPTIONS: dict[str, str] = {}


def is_known(sql: str, ours: Answer, theirs: Answer) -> bool:
    patterns = EXTENSIONS if theirs.error else EXCEPTIONS
    return ours.error != "INTERNAL" and any(re.search(pattern, sql) for pattern in patterns)
