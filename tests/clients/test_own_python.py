"""The client in python/, which the wheel installs."""

import datetime as dt
import functools
import ipaddress
import math
import shutil
import signal
import subprocess
import sys
import uuid
from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction
from zoneinfo import ZoneInfo

import duckdb
import numpy as np
import pandas as pd
import pytest

import holdfast
from harness import Client, Cluster, paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.terminal import Terminal

KEYS = "SELECT o_orderkey FROM orders ORDER BY 1"
INDIA = dt.timezone(dt.timedelta(hours=5, minutes=30))
PARAMETERS = [
    *(None, True, -7, -(2**63), 0.1, -math.inf, 1e300, Decimal("-0.000000050"), b"\x00\xff"),
    *("it's ? -- $$ \\' 日本", "", dt.date(2024, 2, 29), dt.time(1, 2, 3, 4), dt.time(1, 2, 3, tzinfo=INDIA)),
    *(dt.datetime(2024, 2, 29, 1, 2, 3, 4), dt.datetime(2024, 2, 29, 1, 2, 3, 4, INDIA)),
    *(dt.timedelta(days=-2, milliseconds=1), uuid.UUID(int=7), ipaddress.ip_address("10.0.0.1"), [1, None], {"k": [2]}),
]


@pytest.fixture
def connection(server) -> Iterator[holdfast.Connection]:
    token, tls_ca = server.security.tokens["ann"], server.security.ca_file
    with holdfast.connect(server.url, token=token, tls_ca=tls_ca, page_rows=1000, time_zone="Asia/Tokyo") as connection:
        yield connection


def test_every_type_of_column_arrives_as_pythons(connection, kinds):
    cursor = connection.cursor().execute("SELECT * FROM kinds ORDER BY yes;")
    names = [column[0] for column in cursor.description]
    assert dict(zip(names, cursor.fetchone(), strict=True)) == kinds | {"record": {"a": 1, "b": "x"}}
    assert cursor.fetchall() == [(None,) * len(kinds)]
    assert cursor.fetchone() is None
    types = {column[0]: column[1] for column in cursor.description}
    assert (types["money"], types["words"], types["instant"]) == (holdfast.NUMBER, holdfast.STRING, holdfast.DATETIME)
    assert types["list"] != holdfast.DATETIME


def test_parameters_come_back_as_they_went(connection):
    sql = f"SELECT '?', {', '.join('?' * len(PARAMETERS))} -- ?"
    assert connection.cursor().execute(sql, PARAMETERS).fetchall() == [("?", *PARAMETERS)]
    assert connection.cursor().execute("SELECT 1-? FROM nation LIMIT ?", [-1, 2]).fetchall() == [(2,), (2,)]


def test_a_timestamp_keeps_its_nanoseconds(connection):
    moments = (pd.Timestamp("2024-01-02 00:00:00.123456789"), pd.Timestamp("2024-01-02 00:00:00.000000001+05:30"))
    assert connection.cursor().execute("SELECT ?, ?", moments).fetchall() == [moments]


def test_rows_and_maps_that_are_no_plain_dicts_keep_all_their_values(connection):
    sql = """SELECT CAST(ROW(1, 2, 3) AS ROW(a int, a int, a_1 int)),
        ARRAY[map(ARRAY[ARRAY[1]], ARRAY[ARRAY[2]]), NULL], map(ARRAY[CAST(ROW(1) AS ROW(k int))], ARRAY[NULL])"""
    expected = ({"a": 1, "a_1_1": 2, "a_1": 3}, [{(1,): [2]}, None], {(("k", 1),): None})
    assert connection.cursor().execute(sql).fetchall() == [expected]


@pytest.mark.parametrize("value", ["TIME '00:00:00.000000001'", "ARRAY[TIME '00:00:00.0000001']", "DATE '10000-01-01'"])
def test_a_value_that_python_cannot_hold_is_an_error_that_names_its_column(connection, value):
    with pytest.raises(holdfast.DataError, match="column odd"):
        connection.cursor().execute(f"SELECT {value} AS odd").fetchall()


def test_pandas_is_not_let_round_integers(connection):
    def column(n: int) -> pd.Series:
        return connection.sql(f"SELECT * FROM (VALUES BIGINT '{n}', NULL) t(n) ORDER BY 1").to_pandas()["n"]

    assert column(2**53 + 1).tolist() == [2**53 + 1, None]
    assert column(1).dtype == float


@pytest.mark.parametrize("options", [{}, {"types_mapper": pd.ArrowDtype}])
def test_pandas_keeps_the_types_of_columns_that_share_a_name(connection, options):
    query = connection.sql("SELECT 7 a, TIMESTAMP '2020-01-01 10:00' b, DATE '2020-01-02' b, '007' a")
    frame = query.to_pandas(**options)
    assert frame.columns.tolist() == ["a", "b", "b", "a"]
    assert frame.iloc[0].tolist() == [7, dt.datetime(2020, 1, 1, 10), dt.date(2020, 1, 2), "007"]


def test_times_are_in_the_connections_zone_and_those_in_several_are_instants(connection):
    sql = "SELECT current_timezone(), with_timezone(TIMESTAMP '2024-01-01 00:00', z) FROM (VALUES '+01:00', 'UTC') t(z)"
    instants = [dt.datetime(2023, 12, 31, 23, tzinfo=dt.UTC), dt.datetime(2024, 1, 1, tzinfo=dt.UTC)]
    assert sorted(connection.cursor().execute(sql)) == [("Asia/Tokyo", instant) for instant in instants]


def test_a_result_is_read_again_in_any_form_and_from_any_page(connection, tpch_oracle):
    keys = [key for (key,) in tpch_oracle.rows(KEYS)]
    query = connection.sql(KEYS)
    assert query.to_pandas()["o_orderkey"].tolist() == keys
    assert duckdb.sql("SELECT sum(o_orderkey) FROM query").fetchall() == [(sum(keys),)]

    query.acknowledge(99)
    again = connection.attach(query.id)
    rest = [key for page in again.pages(again.status()["acknowledged"] + 1) for key in page[0].to_pylist()]
    assert 0 < len(rest) < len(keys) and rest == keys[-len(rest) :]
    assert connection.sql(KEYS, id=query.id).status()["acknowledged"] == 99
    assert connection.sql("SELECT n_name FROM nation WHERE false").to_arrow().shape == (0, 1)


@pytest.mark.parametrize(
    ("sql", "parameters", "kind", "code"),
    [
        ("SELECT n_nam FROM nation", [], holdfast.ProgrammingError, "COLUMN_NOT_FOUND"),
        ("SELECT 1 / (n_nationkey - ?) FROM nation", [3], holdfast.DataError, "DIVISION_BY_ZERO"),
        ("SELECT ?, ?", [1], holdfast.ProgrammingError, "INVALID_QUERY"),
        ("SELECT ?", [object()], holdfast.ProgrammingError, None),
        ("SELECT ?", [pd.Timedelta(1, "ns")], holdfast.ProgrammingError, None),
        ("SELECT ?", [np.timedelta64(1, "ns")], holdfast.ProgrammingError, None),
        ("SELECT ?", [Fraction(1, 3)], holdfast.ProgrammingError, None),
    ],
)
def test_errors_are_of_their_kind(connection, sql, parameters, kind, code):
    with pytest.raises(kind) as failure:
        connection.cursor().execute(sql, parameters)
    assert (failure.value.code, failure.value.retryable) == (code, False)


def test_it_needs_the_token_and_a_certificate_that_it_trusts(server):
    with pytest.raises(holdfast.OperationalError, match="UNAUTHENTICATED"):
        holdfast.connect(server.url, token="wrong", tls_ca=server.security.ca_file).sql("SELECT 1")
    with pytest.raises(holdfast.OperationalError, match="no trusted connection"):
        holdfast.connect(server.url, token=server.security.tokens["ann"]).sql("SELECT 1")


def test_it_reads_on_from_coordinators_that_it_was_never_told_of(new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE).start(coordinators=3)
    given = cluster.coordinators[0]
    ask = functools.partial(cluster.client().request, "GET", "/v1/coordinators", url=given.url)
    wait_until(lambda: len(ask().json()["coordinators"]) == 3, "the coordinators to know each other")
    cursor = holdfast.connect(given.url, page_rows=500).cursor().execute(KEYS)
    rows = cursor.fetchmany(1000)
    # The one that it will try next takes the connection, and never answers.
    following = next(peer["id"] for peer in ask().json()["coordinators"] if peer["id"] != given.id)
    cluster.node(following).process.signal(signal.SIGSTOP)
    given.kill()
    assert rows + cursor.fetchall() == tpch_oracle.rows(KEYS)


def test_half_a_result_never_looks_whole(new_cluster, tpch):
    [only] = new_cluster(tpch).start(coordinators=1).coordinators
    cursor = holdfast.connect(only.url, page_rows=500, retry_seconds=0).cursor().execute(KEYS)
    only.kill()
    for _ in range(2):
        with pytest.raises(holdfast.OperationalError, match="no answer"):
            cursor.fetchall()


def test_a_wait_shows_progress_and_ctrl_c_cancels(new_cluster, tpch):
    cluster = new_cluster(tpch).start(workers=0)
    script = f"import holdfast; holdfast.connect({cluster.urls()}).sql({KEYS!r}, id='waits').to_arrow()"
    with Terminal(["env", f"PYTHONPATH={paths.ROOT / 'python'}", sys.executable, "-c", script]) as terminal:
        terminal.expect(r"queued|0/\d+ tasks")
        terminal.type("\x03")
        terminal.expect("KeyboardInterrupt")
        terminal.process.wait(120)
    assert cluster.client().status("waits")["state"] == "cancelled"


def test_a_worker_at_the_address_of_a_coordinator_sends_it_on(new_cluster, tpch):
    cluster = new_cluster(tpch).start(1, 1)
    query = cluster.client().query("SELECT 42").id
    connection = holdfast.connect([cluster.workers[0].url, *cluster.urls()])
    assert connection.attach(query).to_arrow().column(0).to_pylist() == [42]


def test_a_reader_that_resumes_after_the_last_page_gets_none(connection):
    query = connection.sql("SELECT 1")
    assert [len(list(query.pages(first))) for first in (0, 1)] == [1, 0]
    with pytest.raises(holdfast.OperationalError, match="PAGE_OUT_OF_RANGE"):
        next(query.pages(2))


def test_a_value_and_a_parameter_keep_their_zone(connection, new_cluster, tables):
    sql = """SELECT at_timezone(TIMESTAMP '2024-01-01 23:00:00 UTC', z)
        FROM (VALUES (1, 'Asia/Tokyo'), (2, '-05:30'), (3, NULL)) t(n, z) ORDER BY n"""
    wanted = ["2024-01-02T08:00:00+09:00", "2024-01-01T17:30:00-05:30", None]
    assert [value and value.isoformat() for (value,) in connection.cursor().execute(sql)] == wanted
    client = new_cluster(tables).start(1, 1).client()
    page = client.request("GET", f"/v1/queries/{client.query(sql).id}/pages/0").json()
    assert page["rows"] == [[value] for value in wanted]

    paris = ZoneInfo("Europe/Paris")
    cursor = connection.cursor().execute("SELECT date_trunc('month', ?)", [dt.datetime(2024, 3, 31, 12, tzinfo=paris)])
    assert cursor.fetchone()[0].isoformat() == "2024-03-01T00:00:00+01:00"
    with pytest.raises(holdfast.ProgrammingError):
        connection.sql("SELECT ?", [dt.time(1, tzinfo=paris)])


def test_pandas_gets_nested_values_whole(connection):
    frame = connection.sql("""SELECT split('a,b', ','), 1, ARRAY[X'00'], CAST(ROW(1, 2) AS row(a int, a int)),
        CAST(ROW(TIMESTAMP '2024-01-01 00:00:00.123456789') AS row(a timestamp(9)))""").to_pandas()
    exact = pd.Timestamp("2024-01-01 00:00:00.123456789")
    assert frame.iloc[0].tolist() == [["a", "b"], 1, [b"\0"], {"a": 1, "a_1": 2}, {"a": exact}]


def test_a_learnt_address_leads_to_no_other_cluster(new_cluster, tables):
    ours, theirs = new_cluster(tables).start(2, 1), new_cluster(tables).start(1, 1)
    given, learnt = ours.coordinators
    wait_until(lambda: learnt.id in Client([given.url]).request("GET", "/v1/coordinators").body.decode(), "the peer")
    connection = holdfast.connect(given.url, retry_seconds=1)
    (first := connection.sql("SELECT 1")).to_arrow()
    learnt.kill()
    port = int(learnt.url.rpartition(":")[2])
    stranger = theirs.add_coordinator(port=port)
    given.kill()

    with pytest.raises(holdfast.OperationalError, match="another cluster has this address"):
        connection.sql("SELECT 2")
    stranger.kill()
    ours.add_coordinator(port=port)
    assert connection.attach(first.id).status()["state"] == "complete"


@pytest.mark.parametrize("copied", ["before it connected", "since it last asked"])
def test_a_learnt_address_leads_to_no_copy_of_the_cluster(copied, tmp_path):
    def cluster(name: str) -> Cluster:
        return Cluster(tmp_path / name, None, coordinator={"catalog": f"lake=warehouse:{tmp_path}/{name}_warehouse"})

    def copy_to(name: str) -> None:
        shutil.copytree(tmp_path / "real", tmp_path / name)

    if copied == "before it connected":
        with cluster("real") as real:
            real.start(1, 1)
        copy_to("copy")
    with cluster("real") as real:
        given, learnt = real.start(2, 1).coordinators
        wait_until(
            lambda: learnt.id in Client([given.url]).request("GET", "/v1/coordinators").body.decode(), "the peer"
        )
        connection = holdfast.connect(given.url, retry_seconds=1)
        (first := connection.sql("SELECT 1")).to_arrow()
    if copied == "since it last asked":
        copy_to("copy")
    copy_to("moved")

    with cluster("copy").adopt() as copy, cluster("moved").adopt(move=True) as moved:
        port = int(learnt.url.rpartition(":")[2])
        stranger = copy.add_coordinator(port=port)
        copy.start(0, 1)

        with pytest.raises(holdfast.OperationalError, match="another cluster has this address"):
            connection.sql("CREATE SCHEMA lake.astray").to_arrow()
        assert ("astray",) not in copy.client().query("SHOW SCHEMAS FROM lake").rows
        stranger.kill()
        moved.add_coordinator(port=port)
        moved.start(0, 1)
        assert connection.attach(first.id).status()["state"] == "complete"


def test_forked_processes_get_their_own_answers(new_cluster, tables):
    program = """
import multiprocessing, sys, holdfast
connection = holdfast.connect(sys.argv[1])
def ask(number):
    return connection.cursor().execute("SELECT ?", [number]).fetchone()[0]
ask(0)
with multiprocessing.get_context("fork").Pool(8) as pool:
    assert pool.map(ask, range(200), 1) == list(range(200))
"""
    url = new_cluster(tables).start(1, 1).urls()[0]
    subprocess.run([sys.executable, "-c", program, url], cwd=paths.ROOT / "python", check=True, timeout=300)


def test_pandas_gets_months_as_a_cursor_does(connection):
    sql = "SELECT INTERVAL '14' MONTH"
    assert tuple(connection.sql(sql).to_pandas().iloc[0]) == connection.cursor().execute(sql).fetchone()
