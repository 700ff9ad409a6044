"""A statement costs no more on a warehouse with a long log."""

from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env

COMMITS = 100


def test_a_statement_lists_only_the_end_of_its_warehouses_log(new_cluster, s3):
    listed = []

    def count(request: Request) -> Answer:
        answer = request.forward()
        listed.append(answer.body.count(b"<Key>"))
        return answer

    with Gateway(s3.endpoint) as gateway:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}"}
        client = new_cluster(None, env=s3_env(gateway.url), coordinator=settings).start(1, 1).client()
        client.query("CREATE TABLE local.default.t AS SELECT 1 AS a")
        for number in range(COMMITS):
            client.query(f"CREATE SCHEMA local.s{number}")
        gateway.on(r"^GET \S*\?(?=\S*list-type)(?=\S*_catalog)", count, times=float("inf"))
        client.query("INSERT INTO local.default.t VALUES 2")
        assert client.query("SELECT sum(a) FROM local.default.t").rows == [(3,)]
    assert 0 < max(listed) < 10
