"""What is left open in the sharing of partial results among viewers."""

import pytest

from harness.known_issues import scene
from tests.test_reuse_for_viewers import FILTERED, start  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reuse-shared-join-meets-a-repeated-key.md")
def test_one_repeated_key_does_not_multiply_another_viewers_rows(start, write_table):  # noqa: F811
    """Bob is served only if Ann's query has joined all rows, and so each of Cat's 500 times."""
    tagged = "IF(range < 500, 'cat', coalesce(['ann', 'bob'][range - 499], 'other ' || range))"
    write_table("tags", f"SELECT {tagged} AS tagged FROM range(1000)")
    viewers = start(FILTERED)
    viewers.tables = "tags AS (SELECT unnest(['ann', 'bob']) AS tagged)"
    sql = "SELECT owner, count(*), max(cents) FROM sales JOIN tags ON owner = tagged GROUP BY 1"
    with scene():
        viewers.until_partials_serve("ann", sql)
        stats = viewers.stats("bob", sql)
    assert stats["reused_bytes"] == 0
