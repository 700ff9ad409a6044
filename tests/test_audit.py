"""The audit log has one line for every statement, whatever became of it and of the nodes."""

import datetime as dt
import json

import pytest
import trino

from harness import Client, QueryFailed, wait_until
from harness.cluster.security import Security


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
