"""Trino's JDBC driver and its command line client."""

import subprocess

import pytest

from harness.trino.clients import Server


def lines(command: list[str]) -> list[str]:
    done = subprocess.run(command, capture_output=True, encoding="utf-8", timeout=300, stdin=subprocess.DEVNULL)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


def test_jdbc_types(server):
    assert lines(server.jdbc("types", "SELECT * FROM kinds WHERE yes")) == [
        "BOOLEAN true",
        "TINYINT -128",
        "SMALLINT 32767",
        "INTEGER -7",
        "BIGINT 9223372036854775807",
        "REAL 1.5",
        "DOUBLE 0.1",
        "DECIMAL -1234567890123456789012345678.0123456789",
        'VARCHAR it\'s "日本"\\n',
        "VARBINARY 00ff",
        "DATE 2024-02-29",
        "TIME 23:59:58",
        "TIMESTAMP 2024-02-29 23:59:58.123456",
        "TIMESTAMP_WITH_TIMEZONE 2024-02-29 23:59:58.123456",
        "ARRAY [2024-02-29, null]",
        "JAVA_OBJECT {1=one, 2=null}",
        "JAVA_OBJECT {a=1, b=x}",
    ]


def test_jdbc_browses(server):
    first, *names = lines(server.jdbc("browse"))
    assert first == "true 476"
    catalogs, tables = ["holdfast", "system"], ["kinds", "nation", "orders"]
    assert names == [*catalogs, "default", *tables, "n_nationkey|bigint|-5", "n_regionkey|bigint|-5"]


@pytest.mark.parametrize("explicit", ["true", "false"], ids=["prepare", "execute immediate"])
def test_jdbc_prepares(server, explicit):
    values = "it's ?|-0.000000000012345|0.25|2024-02-29|2024-02-29 01:02:03.456|null|-9223372036854775808|00ff"
    printed = lines(server.jdbc("prepare", properties=f"&explicitPrepare={explicit}"))
    assert printed == ["10 n_name varchar", f"GERMANY|{values}", f"JAPAN|{values}"]


def test_the_cli_browses_prepares_and_queries(server):
    script = """
        USE holdfast.default; SHOW CATALOGS; SHOW TABLES; DESCRIBE nation; SET SESSION page_rows = 1;
        PREPARE one FROM SELECT n_name FROM nation WHERE n_regionkey = ? ORDER BY 1 LIMIT 2;
        EXECUTE one USING 3; DEALLOCATE PREPARE one; SELECT money, instant, list, record FROM kinds WHERE yes"""
    printed = [line.split("\t") for line in lines(server.cli("--output-format", "TSV", "--execute", script))]
    names = "holdfast system kinds nation orders n_nationkey n_name n_regionkey n_comment FRANCE GERMANY"
    assert " ".join(row[0] for row in printed[:-1]) == names
    money = "-1234567890123456789012345678.0123456789"
    assert printed[-1] == [money, "2024-02-29 23:59:58.123456 UTC", "[2024-02-29, NULL]", "{a=1, b=x}"]


def test_the_cli_reports_an_error(server):
    done = subprocess.run(
        server.cli("--execute", "SELECT n_nam FROM nation"), capture_output=True, text=True, timeout=300
    )
    assert done.returncode == 1 and "n_name" in done.stderr


def test_jdbc_and_the_cli_write(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch, coordinator={"catalog": f"local=warehouse:{tmp_path}/warehouse"}).start(1, 1)
    server = Server(cluster.urls()[0])
    assert lines(server.jdbc("write")) == ["1", "2", "0", "6"]
    script = "USE local.default; INSERT INTO u VALUES 4; CREATE VIEW v AS SELECT sum(n) AS n FROM u; TABLE v"
    assert lines(server.cli("--execute", script)) == ['"10"']
