"""A gateway passes a write on, and answers with an error of its own in JSON. No client takes that for a refusal."""

import pytest
from playwright.sync_api import expect

import holdfast
from harness import wait_until
from harness.browser import browser_page
from harness.services.gateway import Answer, Gateway

INSERT = "INSERT INTO w.default.t VALUES 1"
BODIES = [b'{"status": 500, "error": "Internal Server Error"}', b'{"error": {"code": 500, "message": "closed"}}']


@pytest.fixture(params=BODIES, ids=["text", "object"])
def scene(request, new_cluster, tmp_path):
    def lose_answer(sent):
        sent.forward()
        return Answer(500, request.param)

    cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
    cluster.client().query("CREATE TABLE w.default.t (n integer)")
    with Gateway(cluster.urls()[0]) as gateway:
        gateway.on("^PUT /v1/queries", lose_answer)
        yield gateway.url, lambda: cluster.client().query("TABLE w.default.t").rows


def test_the_console_runs_the_write_once(scene):
    url, rows = scene
    with browser_page() as page:
        page.goto(f"{url}/#/editor")
        page.get_by_label("SQL").fill(INSERT)
        (run := page.get_by_role("button", name="Run", exact=True)).click()
        expect(page.locator("main")).to_contain_text("not from a coordinator")
        wait_until(rows, "the write")
        run.click()
        expect(page.locator("main")).to_contain_text("complete")
    assert rows() == [(1,)]


def test_python_names_the_query_and_invites_no_second_run(scene):
    url, _ = scene
    with pytest.raises(holdfast.OperationalError) as raised:
        holdfast.connect(url).cursor().execute(INSERT)
    assert raised.value.query_id and not raised.value.retryable
