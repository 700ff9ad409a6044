"""The audit log has one line for every statement, whatever became of it and of the nodes."""

import contextlib
import datetime as dt
import json
import math
import os
import socket
import threading
import time
from urllib.parse import urlsplit

import pytest
import requests
import trino

from harness import Client, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_client, s3_env


def audit_log(admin: Client) -> list[dict]:
    today = dt.datetime.now(dt.UTC).date()
    replies = [admin.request("GET", f"/v1/audit/{day}") for day in (today - dt.timedelta(days=1), today)]
    assert {reply.status for reply in replies} == {200}
    return [json.loads(line) for reply in replies for line in reply.body.splitlines()]


def test_every_statement_is_recorded_with_its_real_user_and_outlives_its_query(new_cluster, tpch, tmp_path):
    security = Security(tmp_path / "security")
    security.add_to_users_file("[[impersonation]]\nservice = 'bob'\nusers = ['ann']")
    cluster = new_cluster(tpch, **security.cluster_options(retention_seconds=4, sweep_seconds=1))
    cluster.start(workers=1, **security.client_options())
    admin, ann = (cluster.client(**security.client_options(name)) for name in ("root", "ann"))

    def through_bob(user: str, sql: str) -> None:
        login = trino.auth.BasicAuthentication("bob", security.tokens["bob"])
        connection = security.trino_connection(cluster.urls()[0], user=user, auth=login, source="bi")
        connection.cursor().execute(sql).fetchall()

    long_sql = f"SELECT sum(l_tax) FROM lineitem -- {'x' * 10_000}"
    through_bob("ann", long_sql)
    through_bob("ann", "USE holdfast.default")
    with pytest.raises(trino.exceptions.TrinoUserError):
        through_bob("cat", "SELECT 1")
    for sql in ("SELECT nothing", "SELECT 1 / (n_regionkey - 1) FROM nation"):
        with pytest.raises(QueryFailed):
            ann.query(sql)
    last = ann.submit("SELECT 2")["id"]
    ann.submit("SELECT 2", id=last)
    wait_until(lambda: ann.request("GET", f"/v1/queries/{last}").status == 410, "the expiry", interval=0.2)

    wait_until(lambda: len(audit_log(admin)) >= 6, "the lines", interval=0.2)
    lines = sorted(audit_log(admin), key=lambda line: line["at"])
    assert [(it["sql"], it["user"], it["principal"], it["state"], it["error_code"]) for it in lines] == [
        (long_sql, "ann", "bob", "complete", None),
        ("USE holdfast.default", "ann", "bob", "complete", None),
        ("SELECT 1", "cat", "bob", "refused", "PERMISSION_DENIED"),
        ("SELECT nothing", "ann", "ann", "refused", "COLUMN_NOT_FOUND"),
        ("SELECT 1 / (n_regionkey - 1) FROM nation", "ann", "ann", "failed", "DIVISION_BY_ZERO"),
        ("SELECT 2", "ann", "ann", "complete", None),
    ]
    first = lines[0]
    assert (first["source"], first["address"], first["rows"]) == ("bi", "127.0.0.1", 1)
    assert first["scanned_bytes"] > 0 and first["bill"]["core_seconds"] > 0 and first["bill"]["price"] > 0
    assert ann.request("GET", "/v1/audit/2020-01-01").status == 403


def test_no_line_is_lost_with_the_coordinator_that_took_the_statement(new_cluster, tpch):
    # Only the last coordinator lives long enough to sweep.
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 3600}).start(workers=0)
    client, first = cluster.client(), cluster.coordinators[0]
    client.submit("SELECT count(*) FROM nation", id="orphaned")
    client.submit("SELECT count(*) FROM region", id="cancelled")
    client.cancel("cancelled")
    with pytest.raises(QueryFailed):
        client.submit("SELECT nothing", id="refused")
    first.kill()
    cluster.add_coordinator(sweep_seconds=1)
    cluster.add_worker()

    wait_until(lambda: len(audit_log(client)) >= 3, "the lines", interval=0.2)
    states = sorted((line["id"], line["state"]) for line in audit_log(client))
    assert states == [("cancelled", "cancelled"), ("orphaned", "complete"), ("refused", "refused")]


def link(reply) -> str:
    return urlsplit(reply.json()["nextUri"]).path


def test_a_write_that_never_starts_has_one_line(new_cluster, tpch, tmp_path):
    options = {"sweep_seconds": 1, "catalog": f"local=warehouse:{tmp_path}/warehouse"}
    cluster = new_cluster(tpch, coordinator=options).start(workers=1)
    client, statements = cluster.client(), cluster.folder / "store/statements"
    names = ["abandoned", "cancelled", "refused", "started"]
    tables = ["nation", "nation", "nothing", "nation"]
    _, cancelled, refused, started = (
        client.request("POST", "/v1/statement", f"CREATE TABLE local.default.{name} AS TABLE {table}".encode())
        for name, table in zip(names, tables, strict=True)
    )
    assert client.request("DELETE", link(cancelled)).status == 204
    assert "error" in client.request("GET", link(refused)).json()
    client.wait_ended(client.request("GET", link(started)).json()["id"])
    wait_until(lambda: len(audit_log(client)) >= 3, "the lines", interval=0.2)
    for file in statements.glob("*/sql"):
        os.utime(file, (time.time() - 7200,) * 2)
    wait_until(lambda: not list(statements.glob("*/sql")), "the expiry", interval=0.2)
    lines = sorted(audit_log(client), key=lambda line: line["sql"])
    assert [line["state"] for line in lines] == ["cancelled", "cancelled", "refused", "complete"]


@pytest.mark.parametrize("target", ["PUT /v1/queries/q", "POST /v1/statement"])
def test_a_client_that_hangs_up_leaves_its_line(new_cluster, tpch, target):
    with socket.create_server(("127.0.0.1", 0)) as catalog:
        catalog.settimeout(60)
        options = {"catalog": f"slow=http://127.0.0.1:{catalog.getsockname()[1]}"}
        cluster = new_cluster(tpch, coordinator=options).start(workers=0)
        url, sql = urlsplit(cluster.urls()[0]), "TABLE slow.default.probed"
        body = json.dumps({"sql": sql}) if target.startswith("PUT") else sql
        with socket.create_connection((url.hostname, url.port)) as client:
            client.sendall(
                f"{target} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            asked, _ = catalog.accept()
            client.shutdown(socket.SHUT_WR)
            assert client.recv(1) == b""
        asked.close()
    wait_until(lambda: [line["sql"] for line in audit_log(cluster.client())] == [sql], "the line", interval=0.2)


def test_a_line_names_the_tables_whatever_is_cut_from_its_text(new_cluster, tpch, tmp_path):
    options = {"sweep_seconds": 1, "catalog": f"local=warehouse:{tmp_path}/warehouse"}
    client = new_cluster(tpch, coordinator=options).start(workers=1).client()
    client.query("CREATE VIEW local.default.v AS TABLE nation")
    client.query(f"/* {'x' * 70_000} */ CREATE TABLE local.default.copy AS TABLE local.default.v", id="padded")
    [line] = wait_until(lambda: [it for it in audit_log(client) if it["id"] == "padded"], "the line", interval=0.2)
    assert (line["target"], line["tables"]) == ("local.default.copy", ["holdfast.default.nation", "local.default.v"])
    for key, sql, tables in [
        ("update", "UPDATE copy SET n_name = (SELECT max(r_name) FROM holdfast.default.region)", 2),
        ("merge", "MERGE INTO copy USING v ON false WHEN MATCHED THEN DELETE", 3),
        ("optimize", "ALTER TABLE copy EXECUTE optimize", 1),
        ("orphans", "ALTER TABLE copy EXECUTE remove_orphan_files", 0),
        ("delete", "DELETE FROM copy", 1),
        ("truncate", "TRUNCATE TABLE copy", 0),
        ("alter", "ALTER TABLE copy DROP COLUMN n_name", 0),
        ("comment", "COMMENT ON COLUMN copy.n_comment IS 'free text'", 0),
    ]:
        client.query(sql, id=key, catalog="local")
        [line] = wait_until(lambda: [it for it in audit_log(client) if it["id"] == key], key, interval=0.2)  # noqa: B023
        assert (line["target"], len(line["tables"]), line["state"]) == ("local.default.copy", tables, "complete")


def test_a_line_is_not_cut_because_the_store_could_not_be_read(new_cluster, tpch, s3):
    sql, looks = f"SELECT count(*) FROM nation /* {os.urandom(20_000).hex()} */", []
    with Gateway(s3.endpoint) as gateway:
        options = {"store": s3.new_url(), "env": s3_env(gateway.url), "coordinator": {"sweep_seconds": 1}}
        client = new_cluster(tpch, **options).start(1, 0).client()
        client.submit(sql, id="q")
        gateway.on("^GET [^?]*/cluster/pairing", lambda _: Answer(403), math.inf)
        gateway.on("^GET [^?]*/records/", lambda request: looks.append(request) or Answer(403), math.inf)
        client.cancel("q")
        wait_until(lambda: len(looks) > 3 or audit_log(client), "some tries to write the line", interval=0.2)
        gateway.clear()
        assert {line["sql"] for line in wait_until(lambda: audit_log(client), "the line", interval=0.2)} == {sql}


def test_a_refused_execute_has_its_statement_in_its_line(new_cluster, tpch):
    client = new_cluster(tpch).start(workers=0).client()
    prepared = {"X-Trino-Prepared-Statement": "p=SELECT+nothing"}
    client.request("POST", "/v1/statement", b"EXECUTE p", headers=prepared)
    [line] = wait_until(lambda: audit_log(client), "the line", interval=0.2)
    assert (line["state"], line["sql"]) == ("refused", "SELECT nothing")


def test_a_final_refusal_outlasts_its_coordinator_while_the_store_is_full(new_cluster, tpch, s3, proxy):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env, coordinator={"sweep_seconds": 1}).start(1, 0)
    proxy.set(full=True)
    assert cluster.client().request("PUT", "/v1/queries/q", {"sql": "TABLE secret"}).status == 400
    cluster.coordinators[0].kill()
    proxy.set(full=False)

    cluster.add_coordinator()
    [line] = wait_until(lambda: audit_log(cluster.client()), "its line", timeout=30)
    assert (line["id"], line["sql"], line["error_code"]) == ("q", "TABLE secret", "TABLE_NOT_FOUND")
    wait_until(lambda: not list(cluster.folder.glob("ledger/refused/*")), "the ledger to forget it")


def test_a_statement_whose_body_is_refused_has_its_line(cluster_with_users, security):
    cluster = cluster_with_users(workers=0)
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    assert bob.request("PUT", "/v1/queries/odd", {"sql": "SELECT 1", "class": "urgent"}).status == 400
    assert bob.request("POST", "/v1/statement", {"sql": " " * (4 << 20)}).status == 413
    wait_until(lambda: len(audit_log(root)) == 2, "both lines", 10)
    lines = sorted((line["user"], line["state"], line["error_code"]) for line in audit_log(root))
    assert lines == [("bob", "refused", "BAD_REQUEST"), ("bob", "refused", "BODY_TOO_LARGE")]


def test_a_write_that_trinos_client_cancels_as_it_starts_has_one_line(new_cluster, tmp_path):
    """The test makes the mark of a request that is starting the write, as a store would that applies it late."""

    def lines() -> list[dict]:
        every = (json.loads(it) for file in store.glob("audit/*/*.jsonl") for it in file.read_text().splitlines())
        return [line for line in every if line["id"] == document["id"]]

    settings, ann = {"catalog": f"w=warehouse:{tmp_path}/w", "sweep_seconds": 1}, {"X-Trino-User": "ann"}
    cluster = new_cluster(None, coordinator=settings).start(1, 1)
    store = cluster.folder / "store"
    document = requests.post(f"{cluster.urls()[0]}/v1/statement", "CREATE SCHEMA w.s", headers=ann).json()
    assert requests.delete(document["nextUri"], headers=ann).status_code == 204
    (store / "statements" / document["id"] / "1").touch()
    requests.get(document["nextUri"], headers=ann)
    if cluster.client().request("GET", f"/v1/queries/{document['id']}").status == 200:
        wait_until(lambda: any("elapsed_ms" in line for line in lines()), "the query's line")

    assert len({line["at"] for line in lines()}) == 1


@pytest.mark.parametrize("is_store_full", [False, True])
def test_a_use_keeps_its_line_when_its_coordinator_is_killed(new_cluster, tpch, s3, proxy, is_store_full):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env, coordinator={"sweep_seconds": 1}).start(1, 0)
    proxy.set(full=is_store_full)
    trino.dbapi.connect(cluster.coordinators[0].url, user="ann").cursor().execute("USE holdfast.default").fetchall()
    cluster.coordinators[0].kill()
    proxy.set(full=False)

    cluster.add_coordinator()
    [line] = wait_until(lambda: audit_log(cluster.client()), "its line", timeout=30)
    assert (line["sql"], line["state"]) == ("USE holdfast.default", "complete")


def test_a_day_of_many_small_objects_is_read_many_at_a_time_and_in_order(new_cluster, tables, s3):
    """The gateway answers none of the first 32 reads before it has them all."""
    store, day, together = s3.new_url(), dt.datetime.now(dt.UTC).date() - dt.timedelta(days=2), threading.Barrier(32)

    def wait_for_the_others(request):
        with contextlib.suppress(threading.BrokenBarrierError):
            together.wait(60)
        return request.forward()

    with Gateway(s3.endpoint) as gateway:
        client = new_cluster(tables, store=store, env=s3_env(gateway.url)).start(1, 0).client()
        bucket, (_, name, folder, *_) = s3_client(s3.env), urlsplit(store)
        for n in range(100):
            key = f"{folder.strip('/')}/audit/{day}/{n:016x}-{0:016x}.jsonl"
            bucket.put_object(Bucket=name, Key=key, Body=f'{{"id": "q{n}", "at": "noon"}}\n')
        gateway.on(rf"^GET .*/audit/{day}/\S+jsonl", wait_for_the_others, 32)

        lines = client.request("GET", f"/v1/audit/{day}").body.splitlines()

    assert [json.loads(line)["id"] for line in lines] == [f"q{n}" for n in range(100)]
    assert not together.broken
