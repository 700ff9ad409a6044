"""What a client is told of a submission, and how many queries it becomes."""

import contextlib

import pytest
import trino

from harness.known_issues import scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-long-prepared-statement.md")
def test_a_long_statement_is_prepared(new_cluster, tables):
    def has_seven(count: int) -> list | None:
        cursor = trino.dbapi.connect(url, user="ann", legacy_prepared_statements=True).cursor()
        with contextlib.suppress(trino.exceptions.Error):
            return cursor.execute(f"SELECT 7 IN ({','.join('?' * count)})", list(range(count))).fetchall()

    with scene():
        [url] = new_cluster(tables).start(1, 1).urls()
        assert has_seven(5000) == [[True]]
    assert has_seven(12_000) == [[True]]
