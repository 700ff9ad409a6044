"""What goes wrong with a query, its profile or the audit log while a node is lost or away."""

import pytest

from harness import wait_until
from harness.known_issues import scene
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS
from tests.test_audit import audit_log


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-line-of-a-use-is-lost.md")
def test_a_retryable_refusal_keeps_its_audit_line_when_its_coordinator_is_killed(new_cluster, tables, s3):
    with scene(), Gateway(s3.endpoint) as store:
        settings = {"sweep_seconds": 1, "catalog": f"down=http://127.0.0.1:{free_port()}"}
        cluster = new_cluster(tables, store=s3.new_url(), env=s3_env(store.url), coordinator=settings)
        (first,) = cluster.start(1, 0).coordinators
        # The line waits in memory for two seconds, or as long as the store turns it away.
        store.on(r"^PUT \S*/audit/", lambda _: Answer(503), ALWAYS)
        assert cluster.client().request("PUT", "/v1/queries/refused", {"sql": "TABLE down.s.t"}).status == 503
        first.kill()
        cluster.env = {"coordinator": s3.env, "worker": s3.env}
        client = cluster.start(1, 1).client()
        client.query("SELECT 1", id="later")
        wait_until(lambda: any(line["id"] == "later" for line in audit_log(client)), "a later query's line")
    assert "refused" in [line["id"] for line in audit_log(client)]
