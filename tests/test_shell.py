"""`holdfast sql`, `attach` and `notice`: in a pipe, and on a terminal."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from harness import Cluster, paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.process import free_port
from harness.system.terminal import Terminal

KEYS = "SELECT o_orderkey FROM orders ORDER BY 1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("shell"), tpch, coordinator=DISTRIBUTE) as cluster:
        yield cluster.start()


def command(cluster: Cluster, *words: object) -> list[str]:
    return [str(paths.BINARY), *map(str, words), "--url", ",".join(cluster.urls())]


def run(cluster: Cluster, *words: object, stdin: str = "", code: int = 0) -> str:
    """Standard output, or standard error if it is meant to fail."""
    done = subprocess.run(command(cluster, *words), input=stdin, capture_output=True, text=True, timeout=120)
    assert done.returncode == code, done.stderr
    return done.stderr if code else done.stdout


@contextlib.contextmanager
def shell(cluster: Cluster, history: Path, *options: object, pager: str = "") -> Iterator[Terminal]:
    with Terminal(["env", f"PAGER={pager}", *command(cluster, "sql", "--history", history, *options)]) as terminal:
        terminal.expect("holdfast> ")
        yield terminal


def test_a_result_of_many_pages_becomes_one_parquet_file(cluster, tmp_path):
    def export(sql: str):
        with (tmp_path / "out.parquet").open("wb") as file:
            words = command(cluster, "sql", "--format", "parquet", "--page-rows", 100, "-c", sql)
            subprocess.run(words, stdout=file, check=True, timeout=120)
        return pq.read_table(tmp_path / "out.parquet")

    sql = """SELECT o_orderkey k, o_comment k, o_totalprice, o_orderdate, ARRAY[o_custkey] a, NULL nothing
        FROM orders WHERE o_orderkey < 4000 ORDER BY 1"""
    table = export(sql)
    assert table.column_names[:2] == ["k", "k_2"] and table.num_rows > 100
    assert [tuple(row.values()) for row in table.to_pylist()] == cluster.client().query(sql).rows
    assert export(f"{KEYS} LIMIT 0").to_pydict() == {"o_orderkey": []}
    assert "one query" in run(cluster, "sql", "--format", "parquet", "-c", "SELECT 1; SELECT 2", code=1)


def test_a_parquet_file_has_the_types_and_values_of_the_result(new_cluster, tables):
    cluster = new_cluster(tables).start(1, 1)
    sql = """SELECT id, at, ARRAY[CAST(ROW(id, at) AS row("An id" uuid, at timestamp(6) with time zone))] nested,
        MAP(ARRAY[1], ARRAY[at]) m
        FROM (VALUES (UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59', 'Asia/Tokyo'), (NULL, NULL)) t(id, zone),
        LATERAL (SELECT at_timezone(TIMESTAMP '2024-01-01 12:00:00.000001 UTC', zone) at)"""
    (tables / "t").mkdir()
    with (tables / "t/0.parquet").open("wb") as file:
        subprocess.run(command(cluster, "sql", "--format", "parquet", "-c", sql), stdout=file, check=True, timeout=120)
    shown = """SELECT typeof(id), typeof(at), typeof(m), id, to_unixtime(at), nested[1]."An id",
        to_unixtime(nested[1].at), to_unixtime(m[1]) FROM {} ORDER BY id"""
    assert cluster.client().query(shown.format("t")).rows == cluster.client().query(shown.format(f"({sql})")).rows
    assert "ipaddress" in run(cluster, "sql", "--format", "parquet", "-c", "SELECT IPADDRESS '::1' a", code=1)


def test_the_catalog_and_the_user_can_be_given(cluster, monkeypatch):
    ask = ["sql", "--format", "csv", "-c", "SELECT current_catalog c, current_user u"]
    assert run(cluster, *ask, "--catalog", "system", "--user", "ann") == "c,u\nsystem,ann\n"
    script = "SET SESSION AUTHORIZATION bob; SELECT current_user u; RESET SESSION AUTHORIZATION; SELECT current_user u"
    assert run(cluster, "sql", "--format", "csv", "--user", "ann", "-c", script).split() == ["u", "bob", "u", "ann"]
    # That is how a coordinator on the same machine gets its catalog.
    monkeypatch.setenv("HOLDFAST_CATALOG", "lake=warehouse:/somewhere")
    assert run(cluster, *ask).startswith("c,u\nholdfast,")


def test_formats(cluster):
    sql = "SELECT r_regionkey AS k, r_name AS name, NULL AS nothing, 1.50 AS d FROM region WHERE r_regionkey = 4"
    assert run(cluster, "sql", "-c", sql, "--format", "csv") == "k,name,nothing,d\n4,MIDDLE EAST,,1.50\n"
    row = json.loads(run(cluster, "sql", "-c", sql, "--format", "json"))
    assert row == {"k": 4, "name": "MIDDLE EAST", "nothing": None, "d": "1.50"}
    assert run(cluster, "sql", "-c", sql).splitlines()[1::2] == [
        "│ k │ name        │ nothing │ d    │",
        "│ 4 │ MIDDLE EAST │ NULL    │ 1.50 │",
    ]


def test_a_script_stops_at_its_first_error(cluster, tmp_path):
    assert run(cluster, "sql", "--format", "csv", stdin="SELECT ';' AS a; -- and\nSELECT 2 AS b") == "a\n;\nb\n2\n"
    (tmp_path / "script.sql").write_text("SELECT n_nam FROM nation; SELECT 1 / 0")
    error = run(cluster, "sql", "-f", tmp_path / "script.sql", code=1)
    assert "COLUMN_NOT_FOUND" in error and "n_name" in error and "DIVISION" not in error


def test_attach_resumes_after_the_last_acknowledged_page(cluster):
    sql = "SELECT n_nationkey FROM nation ORDER BY 1"
    assert run(cluster, "sql", "-c", sql, "--id", "nations", "--page-rows", 1, "--detach") == "nations\n"
    client = cluster.client()
    client.wait_ended("nations")
    client.acknowledge("nations", 21)
    assert run(cluster, "attach", "nations", "--format", "csv").split() == ["n_nationkey", "22", "23", "24"]
    assert run(cluster, "attach", "nations", "--format", "csv") == ""
    assert run(cluster, "attach", "nations", "--format", "csv", "--from-page", 24).split() == ["n_nationkey", "24"]
    assert "NOT_FOUND" in run(cluster, "attach", "never-submitted", code=1)


def test_the_client_outlives_every_coordinator_that_it_was_given(new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE)
    ports = [free_port(), free_port()]
    first, second = (cluster.add_coordinator(port=port) for port in ports)
    cluster.start(coordinators=0)
    words = command(cluster, "sql", "-c", KEYS, "--format", "csv", "--page-rows", 500)
    # The pipe fills, so the client is in the middle of the result at each kill.
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as client:
        lines = [client.stdout.readline() for _ in range(1000)]
        first.kill()
        lines += [client.stdout.readline() for _ in range(50_000)]
        second.kill()
        cluster.add_coordinator(port=ports[0])
        lines += client.stdout.readlines()
    assert client.returncode == 0
    assert [(int(line),) for line in lines[1:]] == tpch_oracle.rows(KEYS)


def test_notice_drains_a_worker(new_cluster, tpch):
    cluster = new_cluster(tpch).start(workers=1)
    [worker] = cluster.workers
    subprocess.run([paths.BINARY, "notice", worker.url, "--seconds", "5"], check=True, timeout=120)
    wait_until(lambda: cluster.client().nodes()[worker.id]["state"] in ("draining", "gone"), "the drain")


def test_the_shell_recalls_a_statement_of_several_lines_in_its_next_run(cluster, tmp_path):
    with shell(cluster, tmp_path / "history") as terminal:
        terminal.type("SELECT nothing FROM nation;\r")
        terminal.expect("(?s)COLUMN_NOT_FOUND.*holdfast> ")
        terminal.type("SELECT 'a;' AS a,\r  6 * 7 AS b;\r")
        terminal.expect(r"(?s)│ a; │ 42 │.*1 row in .*holdfast> ")
        terminal.type("\x04")
        assert terminal.process.wait(120) == 0
    with shell(cluster, tmp_path / "history") as terminal:
        terminal.type("\x1b[A\r")
        terminal.expect("(?s)│ a; │ 42 │.*holdfast> ")
        terminal.type("\\format csv\r")
        terminal.expect("(?s)\n.*holdfast> ")
        terminal.type("SELECT 1 AS x, 2 AS y;\r")
        terminal.expect("x,y\r\n1,2")


def test_the_shell_shows_progress_and_ctrl_c_cancels(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch).start(workers=0)
    with shell(cluster, tmp_path / "history") as terminal:
        terminal.type(KEYS + ";\r")
        terminal.expect(r"queued|0/\d+ tasks")
        terminal.type("\x03")
        query_id = terminal.expect(r"Cancelled ([\w-]+)\.")[1].decode()
        assert cluster.client().status(query_id)["state"] == "cancelled"
        terminal.expect("holdfast> ")
        cluster.add_worker()
        terminal.type("SELECT count(*) FROM nation;\r")
        terminal.expect("│ +25 │")


def test_tab_completes_tables_columns_and_functions(cluster, tmp_path):
    with shell(cluster, tmp_path / "history") as terminal:
        for keys, added in [
            ("SELECT * FROM nat", "ion"),
            (" n WHERE n.n_reg", "ionkey"),
            (" = 4 AND levenshtein_d", "istance"),
        ]:
            terminal.type(keys + "\t")
            terminal.expect(added)
        terminal.type("(n_name, 'IRAN') = 0;\r")
        terminal.expect(r"(?s)IRAN.*1 row in .*holdfast> ")
        terminal.type("USE information_schema;\r")
        terminal.expect("holdfast:information_schema> ")
        terminal.type("DESCRIBE schema\t")
        terminal.expect("ta")
        terminal.type(";\r")
        terminal.expect("catalog_name")


@pytest.fixture
def stalled(new_cluster, tpch_on_s3, services, proxy) -> Cluster:
    """A scan of lineitem gives most of its rows, and never ends."""
    proxy.hold("/lineitem/00.parquet")
    return new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=DISTRIBUTE).start(workers=3)


def test_a_long_result_is_cut_short_and_paged_and_its_query_is_not_left_running(stalled, tmp_path):
    with shell(stalled, tmp_path / "history", pager=f"cat > {tmp_path}/paged") as terminal:
        terminal.type("SELECT l_orderkey FROM lineitem;\r")
        query_id = terminal.expect(r"(?s)The first 1000 rows in .* · ([\w-]+).*There are more.*holdfast> ")[1].decode()
        assert len((tmp_path / "paged").read_text().splitlines()) == 1000 + 4
        assert stalled.client().status(query_id)["state"] == "cancelled"
        # What fits on the screen is not paged, and what just meets the limit is whole.
        terminal.type("\\limit 5\r")
        terminal.expect("(?s)\n.*holdfast> ")
        terminal.type("SELECT r_name FROM region;\r")
        terminal.expect(r"(?s)EUROPE.*[\nK]5 rows in .*holdfast> ")


def test_leaving_the_pager_ends_the_query_and_not_the_shell(stalled, tmp_path):
    with shell(stalled, tmp_path / "history", "--row-limit", 0, pager="head --lines 5") as terminal:
        terminal.type("SELECT l_orderkey FROM lineitem;\r")
        terminal.expect(r"(?s)│ l_orderkey │.*holdfast> ")
    [query] = stalled.client().request("GET", "/v1/queries").json()["queries"]
    assert query["state"] == "cancelled"


def test_rows_that_are_wider_than_the_terminal_are_printed_as_records(cluster, tmp_path):
    sql = "SELECT * FROM lineitem WHERE l_orderkey = 1 AND l_linenumber = 1;"
    assert run(cluster, "sql", "-c", sql).startswith("┌")
    with shell(cluster, tmp_path / "history") as terminal:
        terminal.type(sql + "\r")
        terminal.expect(r"(?s)── row 1 ──.*l_shipmode +│ TRUCK.*1 row in")


def test_the_samples_tables_join_as_it_says(new_cluster, tmp_path):
    sample = [paths.BINARY, "sample", tmp_path / "tables"]
    subprocess.run(sample, check=True)
    assert "there already" in subprocess.run(sample, capture_output=True, text=True).stderr
    client = new_cluster(tmp_path / "tables").start().client()
    shipped = """
        SELECT count(*), count(DISTINCT port) FROM shipments JOIN carriers ON carrier_id = l_suppkey
        JOIN modes ON mode = l_shipmode JOIN ports ON port_id = home_port_id"""
    assert client.query(shipped).rows == [(6_001_215, 12)]
    delayed = """
        SELECT count(hour(at_timezone(occurred_at, time_zone))), count(causes[1]), min(year(occurred_at)),
            max(year(occurred_at)), count(json_extract_scalar(details, '$.insured'))
        FROM incidents JOIN carriers USING (carrier_id) JOIN ports USING (port_id)"""
    assert client.query(delayed).rows == [(100_000, 100_000, 1992, 1998, 100_000)]
    example = (paths.ROOT / "docs/shell.md").read_text().split("```sql")[1].split(";")[0]
    assert [port for port, *_ in client.query(example).rows] == ["Rotterdam"] * 5


def test_a_session_keeps_its_limits(cluster):
    limit, sql = "SET SESSION query_max_result_size = '1kB';", "SELECT o_comment FROM orders WHERE o_orderkey < 4000"
    assert "EXCEEDED_RESULT_LIMIT" in run(cluster, "sql", "-c", f"{limit} {sql}", code=1)
    run(cluster, "sql", "-c", f"{limit} RESET SESSION query_max_result_size; {sql}")
    assert "a time such as" in run(cluster, "sql", "-c", "SET SESSION query_max_cpu_time = 'long'", code=1)
    script = "SET SESSION query_max_cpu_time = '10m'; SET TIME ZONE 'Asia/Tokyo'; SHOW SESSION"
    shown = run(cluster, "sql", "--format", "csv", "-c", script)
    assert "query_max_cpu_time,10m" in shown and shown.count("Asia/Tokyo") == 1


def test_no_script_is_detached_and_no_column_gets_anothers_key(cluster):
    assert "one query" in run(cluster, "sql", "--detach", "-c", "SELECT 1; SELECT 2", code=1)
    assert run(cluster, "sql", "--detach", "-c", "SET TIME ZONE 'Asia/Tokyo'; SELECT 2").startswith("q-")
    row = json.loads(run(cluster, "sql", "--format", "json", "-c", "SELECT 1 a, 2 a, 3 a_2"))
    assert row == {"a": 1, "a_3": 2, "a_2": 3}


@pytest.mark.parametrize("select", ["CAST({} AS integer)", "{}"])
def test_no_value_drives_the_terminal_from_an_error_or_from_csv(cluster, select):
    sql = "SELECT " + select.format("concat('from', chr(27), '[2J', chr(7), chr(155), 'until')")
    with Terminal(command(cluster, "sql", "--format", "csv", "-c", sql)) as terminal:
        assert terminal.expect("from([^']*)until")[1] == rb"\u{1b}[2J\u{7}\u{9b}"
