"""Valid SQL and sound files that are refused, and values that differ from Trino's."""

import pytest


@pytest.fixture
def client(new_cluster, tables):
    return new_cluster(tables).start(1, 1).client()
