"""Each `?` gets its value, on both protocols."""

from collections.abc import Iterator

import numpy as np
import pytest
import trino

import holdfast
from harness import Cluster

PLACE = {"catalog": "local", "schema": "default"}


@pytest.fixture(scope="module")
def url(tmp_path_factory) -> Iterator[str]:
    folder = tmp_path_factory.mktemp("parameters")
    with Cluster(folder, None, coordinator={"catalog": f"local=warehouse:{folder}/warehouse"}) as cluster:
        yield cluster.start(1, 1).urls()[0]


@pytest.mark.parametrize("client", ["own", "trinos"])
def test_a_parameter_without_a_value_is_refused(url, client):
    connection = holdfast.connect(url, **PLACE) if client == "own" else trino.dbapi.connect(url, user="ann", **PLACE)

    def run(sql: str) -> list[tuple]:
        return [tuple(row) for row in connection.cursor().execute(sql.format(client)).fetchall()]

    run("CREATE TABLE {} AS SELECT 5 AS price")
    for sql in (
        "UPDATE {} SET price = ?",
        "DELETE FROM {} WHERE ? IS NULL",
        "INSERT INTO {} VALUES ?",
        "CREATE VIEW v AS SELECT * FROM {} WHERE price = ?",
        "SELECT * FROM {} LIMIT ?",
        "EXPLAIN ANALYZE SELECT ?",
    ):
        with pytest.raises((holdfast.ProgrammingError, trino.exceptions.TrinoUserError), match="takes 1 parameters"):
            run(sql)
    assert run("SELECT price, '?' FROM {} -- ?") == [(5, "?")]
    assert run("DESCRIBE INPUT (SELECT 1 FROM {} WHERE price = ?)") == [(0, "integer")]
    assert run("EXPLAIN (TYPE VALIDATE) SELECT ?") == [(True,)]


def test_a_row_of_numpys_is_bound_whatever_its_values(url):
    cursor = holdfast.connect(url, **PLACE).cursor()
    for row in [0], [0, 1]:
        assert cursor.execute(f"SELECT {', '.join('?' * len(row))}", np.array(row)).fetchall() == [tuple(row)]


def test_fifty_thousand_integers_are_bound(url):
    rows = ", ".join([f"({', '.join('?' * 10)})"] * 5000)
    cursor = holdfast.connect(url).cursor()
    assert cursor.execute(f"SELECT count(*) FROM (VALUES {rows})", range(50_000)).fetchall() == [(5000,)]


@pytest.mark.parametrize("key", ["coalesce(n, ?)", "n - ?", "? + n", "ARRAY[n, ?]", "n IN (?)", "(?) + n"])
def test_a_key_with_a_parameter_matches_its_twin_in_the_select_list(url, key):
    sql = f"SELECT count(*), {key} FROM (VALUES 5, 6) t(n) GROUP BY ROLLUP ({key}) ORDER BY 1, {key}"
    cursor = holdfast.connect(url).cursor()
    assert cursor.execute(sql, [5] * 3).fetchall() == cursor.execute(sql.replace("?", "5")).fetchall()


@pytest.mark.parametrize("keys", ["?", "(?)", "-?", "ROLLUP (?)", "DISTINCT ?", "GROUPING SETS ((?))", "(), ?"])
def test_a_parameter_is_no_position(url, keys):
    sql = f"SELECT DISTINCT count(*) FROM (VALUES 5, 6) GROUP BY {keys}"
    assert holdfast.connect(url).cursor().execute(sql, [7]).fetchall() == [(2,)]
