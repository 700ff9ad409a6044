"""Trino's Python client: by itself, under SQLAlchemy, and under pandas."""

import datetime as dt
import math
from decimal import Decimal
from zoneinfo import ZoneInfo

import pandas as pd
import pytest
import sqlalchemy as sa
import trino

PARAMETERS = [
    None,
    True,
    -(2**63),
    0.1,
    1e300,
    math.inf,
    -math.inf,
    "'; SELECT ? -- \\",
    b"\x00\xff",
    Decimal("-0.000000000012345"),
    Decimal("12345678901234567890123456789012345678"),
    dt.date(2024, 2, 29),
    dt.time(1, 2, 3, 456789),
    dt.datetime(2024, 2, 29, 1, 2, 3, 456789),
    dt.datetime(9999, 12, 31, 23, 59, 59, 999999),
    dt.datetime(2024, 7, 1, 12, tzinfo=ZoneInfo("America/New_York")),
    dt.datetime(2024, 7, 1, 12, tzinfo=dt.timezone(dt.timedelta(hours=5, minutes=30))),
    dt.datetime(2024, 7, 1, 12, tzinfo=dt.UTC),
    [1, None],
    (1, "a"),
    {"a": 1},
]


def rows(connection, sql: str, *parameters) -> list[list]:
    return connection.cursor().execute(sql, parameters or None).fetchall()


@pytest.fixture
def engine(server) -> sa.Engine:
    url = f"trino://ann:{server.security.tokens['ann']}@{server.address}/holdfast/default"
    return sa.create_engine(url, connect_args={"http_scheme": "https", "verify": server.security.ca_file})


def test_every_type_arrives_as_itself(server, kinds):
    cursor = server.python().cursor().execute("SELECT * FROM kinds ORDER BY yes")
    assert cursor.fetchall() == [list(kinds.values()), [None] * len(kinds)]
    assert " ".join(column.type_code for column in cursor.description) == (
        "boolean tinyint smallint integer bigint real double decimal(38, 10) varchar varbinary date time(6) "
        "timestamp(6) timestamp(6) with time zone array(date) map(integer, varchar) row(a bigint, b varchar)"
    )


def test_values_that_only_a_query_makes(server):
    sql = "SELECT rank() OVER (), nan(), TIMESTAMP '2024-01-01 00:00:00' - TIMESTAMP '2024-01-02 01:00:00.5'"
    [[rank, nan, interval]] = rows(server.python(), sql)
    assert (rank, math.isnan(nan), interval) == (1, True, -dt.timedelta(days=1, hours=1, milliseconds=500))


def test_trinos_shorthand_and_backslashes_in_like_agree_with_duckdb(server, tpch_oracle):
    sql = r"""SELECT year(o_orderdate), quarter(o_orderdate), month(o_orderdate), week(o_orderdate), day(o_orderdate),
                     count_if(o_totalprice > 1000), sum(if(o_orderstatus = 'F', o_totalprice, 0)),
                     count_if(o_orderstatus || '\x' LIKE 'F\%'), count_if('F\_' LIKE o_orderstatus || '\_')
              FROM orders GROUP BY 1, 2, 3, 4, 5"""
    tpch_oracle.check(sql, [tuple(row) for row in rows(server.python(), sql)])
    sql = "SELECT hour(moment), minute(moment), second(moment), doy(day), if(false, 1) FROM kinds WHERE yes"
    assert rows(server.python(), sql) == [[23, 59, 58, 60, None]]


def test_trinos_date_arithmetic(server):
    sql = """SELECT date_add('month', 12, day), date_add('hour', -small, moment), day_of_week(date_add('day', 3, day)),
                    date_diff('day', DATE '2024-01-01', day), date_diff('day', moment, TIMESTAMP '2024-03-02 00:00:00'),
                    date_diff('week', day, DATE '2024-02-16'), date_diff('second', day, instant)
             FROM kinds WHERE yes"""
    earlier = dt.datetime(2024, 2, 29, 23, 59, 58, 123456) - dt.timedelta(hours=32767)
    assert rows(server.python(), sql) == [[dt.date(2025, 2, 28), earlier, 7, 59, 1, -1, 86398]]
    units = ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond"]
    starts = ["DATE '2024-01-31'"] * 5 + ["TIMESTAMP '2024-01-31 00:00:00.000'"] * 4
    sums = (f"date_add('{unit}', 1, {start})" for unit, start in zip(units, starts, strict=True))
    [later] = rows(server.python(), "SELECT " + ",".join(sums))
    assert [str(moment).removeprefix("2024-").removeprefix("01-31 ") for moment in later] == [
        *("2025-01-31", "04-30", "02-29", "02-07", "02-01"),
        *("01:00:00", "00:01:00", "00:00:01", "00:00:00.001000"),
    ]


def test_an_empty_result_has_columns(server):
    cursor = server.python().cursor().execute("SELECT n_name FROM nation WHERE n_nationkey < 0")
    assert (cursor.fetchall(), cursor.description[0].name) == ([], "n_name")


@pytest.mark.parametrize("legacy", [True, False], ids=["prepare", "execute immediate"])
def test_a_parameter_comes_back_unchanged(server, legacy):
    connection = server.python(legacy_prepared_statements=legacy)
    for value in PARAMETERS:
        assert rows(connection, "SELECT ?, '?'", value) == [[value, "?"]]
    assert rows(connection, "SELECT n_name FROM nation WHERE n_nationkey > ? ORDER BY 1 LIMIT ?", 23, 1) == [
        ["UNITED STATES"]
    ]


def test_capitals_tell_prepared_statements_apart(server):
    connection = server.python()
    for sql in ["PREPARE Q FROM SELECT 1", "PREPARE q FROM SELECT 2"]:
        rows(connection, sql)
    assert [rows(connection, f"EXECUTE {name}") for name in "Qq"] == [[[1]], [[2]]]
    rows(connection, "DEALLOCATE PREPARE q")
    with pytest.raises(trino.exceptions.TrinoQueryError, match="no statement is prepared"):
        rows(connection, "EXECUTE q")


def test_the_session_chooses_class_and_page_size_and_ids_work_in_both_protocols(server):
    connection = server.python(session_properties={"query_class": "dashboard", "join_reordering_strategy": "NONE"})
    rows(connection, "SET SESSION page_rows = 10")
    cursor = connection.cursor().execute("SELECT n_nationkey FROM nation ORDER BY 1")
    assert cursor.fetchall() == [[key] for key in range(25)]
    status = server.native().status(cursor.query_id)
    assert (status["user"], status["class"], status["pages"]) == ("ann", "dashboard", 3)


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("SELEC 1", "SYNTAX_ERROR"),
        ("SELECT * FROM nations", "TABLE_NOT_FOUND"),
        ("SELECT 1 / n_nationkey FROM nation", "DIVISION_BY_ZERO"),
        ("START TRANSACTION ISOLATION LEVEL SERIALIZABLE", "NOT_SUPPORTED"),
        ("SET SESSION page_size = 1", "BAD_REQUEST"),
    ],
)
def test_an_error_is_an_exception_and_never_an_empty_result(server, sql, name):
    with pytest.raises(trino.exceptions.TrinoUserError) as caught:
        rows(server.python(), sql)
    assert caught.value.error_name == name


def test_a_wrong_token_is_refused(server):
    for auth in (None, trino.auth.JWTAuthentication("guess"), trino.auth.BasicAuthentication("ann", "guess")):
        with pytest.raises(trino.exceptions.HttpError, match="401"):
            rows(server.python(auth=auth), "SELECT 1")


def test_sqlalchemy_browses(engine, kinds):
    inspector = sa.inspect(engine)
    assert "default" in inspector.get_schema_names()
    assert sorted(inspector.get_table_names()) == ["kinds", "nation", "orders"]
    assert (inspector.get_view_names(), inspector.has_table("nations")) == ([], False)
    table = sa.Table("kinds", sa.MetaData(), autoload_with=engine)
    assert list(table.columns.keys()) == list(kinds)
    assert not any(isinstance(column.type, sa.types.NullType) for column in table.columns)
    with engine.connect() as connection:
        assert tuple(connection.execute(table.select().where(table.c.yes)).one()) == tuple(kinds.values())


def test_what_sqlalchemy_emits(engine, tpch_oracle):
    orders = sa.Table("orders", sa.MetaData(), autoload_with=engine, schema="default", trino_catalog="holdfast")
    c, year = orders.c, sa.extract("year", orders.c.o_orderdate).label("y")
    query = (
        sa.select(year, sa.func.count(), sa.func.sum(c.o_totalprice), sa.func.max(sa.cast(c.o_custkey, sa.String)))
        .where(c.o_orderdate.between(dt.date(1993, 1, 1), dt.date(1997, 6, 1)), c.o_totalprice > Decimal("1000.50"))
        .where(c.o_orderstatus.in_(["F", "O"]), c.o_comment.contains("e%", autoescape=True).is_(False))
        .where(c.o_clerk.ilike("CLERK%"), c.o_orderpriority.is_distinct_from("5-LOW"))
        .group_by(year)
        .order_by(year.desc().nulls_last())
        .offset(1)
        .limit(3)
    )
    with engine.connect() as connection:
        assert [tuple(row) for row in connection.execute(query)] == tpch_oracle.rows("""
            SELECT year(o_orderdate), count(*), sum(o_totalprice), max(o_custkey::varchar) FROM orders
            WHERE o_orderdate BETWEEN '1993-01-01' AND '1997-06-01' AND o_totalprice > 1000.50
              AND o_orderstatus IN ('F', 'O') AND o_orderpriority <> '5-LOW'
            GROUP BY 1 ORDER BY 1 DESC LIMIT 3 OFFSET 1""")


def test_like_with_the_escape_that_sqlalchemy_chooses(engine):
    texts = ["a%b", "a_b", "a/b", "a\\b", "a\\%b", "a//b", "axb", "ab"]
    values = sa.union_all(*(sa.select(sa.literal(text).label("text")) for text in texts)).subquery()
    with engine.connect() as connection:
        for part in [*texts, "%", "_", "/", "\\"]:
            found = connection.scalars(sa.select(values).where(values.c.text.contains(part, autoescape=True)))
            assert sorted(found) == sorted(text for text in texts if part in text)


def test_pandas_reads_a_query_and_a_table(engine, tpch_oracle):
    sql = "SELECT o_orderkey, o_orderdate FROM orders ORDER BY 1"
    assert list(pd.read_sql(sql, engine).itertuples(index=False, name=None)) == tpch_oracle.rows(sql)
    assert pd.read_sql_table("nation", engine).shape == (25, 4)


def test_a_statement_too_long_for_a_header_is_prepared(new_cluster, tables):
    [url], count = new_cluster(tables).start(1, 1).urls(), 12_000
    cursor = trino.dbapi.connect(url, user="ann", legacy_prepared_statements=True).cursor()
    assert cursor.execute(f"SELECT 7 IN ({','.join('?' * count)})", list(range(count))).fetchall() == [[True]]
