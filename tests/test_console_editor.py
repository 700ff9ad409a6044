"""The console's editor, in a real browser: one intention is one statement, and what it shows of one is true."""

import re
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Locator, Page, expect

from harness import Cluster, wait_until
from harness.browser import browser_page
from harness.cluster import DISTRIBUTE

INSERT = "INSERT INTO local.default.t VALUES 4"


@pytest.fixture
def page() -> Iterator[Page]:
    with browser_page() as page:
        yield page


@pytest.fixture
def cluster(page, new_cluster, tables, tmp_path) -> Cluster:
    """With a table of three rows, and the editor open."""
    cluster = new_cluster(tables, coordinator={"catalog": f"local=warehouse:{tmp_path}/warehouse"}).start(1, 1)
    cluster.client().query("CREATE TABLE local.default.t AS SELECT * FROM (VALUES 1, 2, 3) v(x)")
    page.goto(cluster.urls()[0] + "/#/editor")
    return cluster


def button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name)


def run(page: Page, sql: str) -> None:
    page.get_by_label("SQL").fill(sql)
    button(page, "Run").click()


def submitted_ids(page: Page) -> set[str]:
    """Grows with each statement that the page sends."""
    ids = set()
    page.on("request", lambda request: request.method == "PUT" and ids.add(request.url.rpartition("/")[2]))
    return ids


def rows(cluster: Cluster) -> list[int]:
    return [x for (x,) in cluster.client().query("SELECT x FROM local.default.t ORDER BY x").rows]


def test_a_write_is_repeated_only_on_purpose(page, cluster):
    ids = submitted_ids(page)
    page.get_by_label("SQL").fill(INSERT)
    button(page, "Run").dblclick()
    expect(page.locator(".badge")).to_have_text("complete")
    button(page, "Run").click()
    for _ in range(5):
        page.get_by_label("SQL").press("Control+Enter")
    expect(page.locator(".badge")).to_have_text("complete")
    assert len(ids) == 1 and rows(cluster) == [1, 2, 3, 4]

    button(page, "Send it anyway").dblclick()
    expect(page.locator(".badge")).to_have_text("complete")
    assert len(ids) == 2 and rows(cluster) == [1, 2, 3, 4, 4]


def test_a_read_a_new_write_and_one_that_has_failed_run_without_a_question(page, cluster):
    for count in "34":
        run(page, "SELECT count(*) FROM local.default.t")
        expect(page.locator(".grid td")).to_have_text(count)
        cluster.client().query(INSERT)
    run(page, "INSERT INTO local.default.t SELECT 10 / (count(*) - 5) FROM local.default.t")
    expect(page.locator(".badge")).to_have_text("failed")
    cluster.client().query(INSERT)
    button(page, "Run").click()
    expect(page.locator(".badge")).to_have_text("complete")
    run(page, "DELETE FROM local.default.t WHERE x = 4")
    expect(page.locator(".grid td")).to_have_text("3")
    assert rows(cluster) == [1, 2, 3, 10]


def test_half_a_selected_delete_does_not_run_unasked(page, cluster):
    ids, editor = submitted_ids(page), page.get_by_label("SQL")
    editor.fill("DELETE FROM local.default.t\nWHERE x = 1;\nSELECT 1")
    editor.press("Control+Home")
    editor.press("Shift+End")
    button(page, "Run").click()
    expect(page.locator(".banner, .grid")).to_be_visible()
    assert rows(cluster) == [1, 2, 3] and not ids
    expect(button(page, "Run")).to_have_text("Run selection")

    editor.evaluate("it => it.setSelectionRange(0, it.value.indexOf(';'))")
    expect(button(page, "Send it anyway")).to_be_hidden(timeout=30_000)
    button(page, "Run selection").click()
    expect(page.locator(".badge")).to_have_text("complete")
    assert rows(cluster) == [2, 3]
    editor.press("Control+End")
    expect(button(page, "Run")).to_have_text("Run")


@pytest.mark.parametrize("comment", ["-- WHERE x = 2;", "/* WHERE x = 2;\n */"])
def test_a_semicolon_in_a_comment_ends_no_selected_delete(page, cluster, comment):
    ids, editor = submitted_ids(page), page.get_by_label("SQL")
    editor.fill(f"DELETE FROM local.default.t {comment}\nWHERE x = 1;")
    editor.press("Control+Home")
    editor.press("Shift+End")
    button(page, "Run").click()
    expect(page.locator(".banner, .grid")).to_be_visible()
    assert rows(cluster) == [1, 2, 3] and not ids


def test_a_reload_shows_a_running_write_and_does_not_repeat_it(page, cluster):
    cluster.workers[0].kill()
    ids = submitted_ids(page)
    run(page, INSERT)
    expect(button(page, "Cancel")).to_be_visible()
    page.reload()
    button(page, "Run").click()
    expect(button(page, "Cancel")).to_be_visible()
    cluster.add_worker()
    expect(page.locator(".badge")).to_have_text("complete")
    assert len(ids) == 1 and rows(cluster) == [1, 2, 3, 4]


@pytest.mark.parametrize("arrives", [True, False])
def test_a_write_that_had_no_answer_before_a_reload_is_made_once(page, cluster, arrives):
    ids = submitted_ids(page)
    page.route("**/v1/queries/web-*", lambda route: (arrives and route.fetch(), route.abort()))
    run(page, INSERT)
    expect(page.get_by_role("status")).to_contain_text("Trying again")
    page.reload()
    button(page, "Run").click()
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator(".badge")).to_have_text("complete")
    assert len(ids) == 1 and rows(cluster) == [1, 2, 3, 4]


@pytest.mark.parametrize("reloads", [True, False])
def test_a_cancel_is_delivered_after_its_view_is_left(page, cluster, reloads):
    cluster.workers[0].kill()
    ids, [coordinator] = submitted_ids(page), cluster.coordinators
    run(page, "SELECT sum(x) FROM local.default.t")
    expect(button(page, "Cancel")).to_be_visible()
    coordinator.kill()
    button(page, "Cancel").click()
    page.get_by_role("link", name="Details").click()
    expect(page.get_by_role("alert")).to_contain_text("has not been delivered yet", timeout=30_000)
    if reloads:
        page.route("**/v1/queries/web-*", lambda route: route.abort())
    cluster.add_coordinator(port=urlsplit(coordinator.url).port)
    if reloads:
        page.reload()
        page.unroute_all(behavior="ignoreErrors")
    expect(page.locator(".badge")).to_have_text("cancelled")
    expect(page.locator("#cancels")).to_be_empty()
    assert cluster.client().status(*ids)["state"] == "cancelled"


def test_a_query_that_fails_after_its_first_page_shows_the_error_and_no_rows(page, new_cluster, tables, write_table):
    write_table("n", "SELECT i, md5(i::varchar) AS text FROM range(200000) r(i)", row_group_rows=5000)
    (limits := tables.parent / "limits.toml").write_text('[default]\nresult_max_unread_size = "1MB"\n')
    cluster = new_cluster(tables, coordinator=DISTRIBUTE | {"limits": limits, "split_bytes": "1KiB"}).start(1, 1)
    page.goto(cluster.urls()[0] + "/#/editor")
    ids = submitted_ids(page)
    run(page, "SELECT text, sha512(to_utf8(text)) FROM n")
    # It has paused, since nobody reads on.
    expect(page.locator(".grid")).to_be_visible()
    assert cluster.client().cancel(*ids)["state"] == "cancelled"
    expect(page.locator(".badge")).to_have_text("cancelled")
    assert page.locator(".grid").count() == button(page, "Download CSV").count() == 0
    expect(page.get_by_role("alert")).to_contain_text("CANCELLED")


def test_paging_skips_no_row_of_a_large_page(page, cluster):
    sql = "SELECT n FROM UNNEST(sequence(1, 4000)) t(n) ORDER BY n"
    cluster.client().query(sql, id="large", page_rows=2500)
    page.goto(cluster.urls()[0] + "/#/queries/large")
    cells, seen = page.locator(".grid td"), []
    for first in 1, 1001, 2001, 2501:
        expect(cells.first).to_have_text(str(first), timeout=30_000)
        seen += cells.all_text_contents()
        button(page, "Next").click()
    expect(button(page, "Next")).to_be_disabled()
    assert seen + cells.all_text_contents() == [str(n) for n in range(1, 4001)]
    for first in 2501, 2001, 1001, 1:
        button(page, "Previous").click()
        expect(cells.first).to_have_text(str(first))


def test_values_are_shown_as_the_coordinator_wrote_them(page, cluster):
    shown = {
        "-0e0": "-0.0",
        "1e-6": "1e-6",
        "ARRAY[9007199254740993, NULL]": "[9007199254740993,null]",
        """CAST(ROW('a"]', 1, 2) AS ROW(name varchar, "25" int, "24" int))""": r'{"name":"a\"]","25":1,"24":2}',
        "MAP(ARRAY[10, 2, -1], ARRAY[ARRAY[], NULL, ARRAY[true]])": '{"10":[],"2":null,"-1":[true]}',
        "'[{\\'": "[{\\",
        "NULL": "NULL",
        "false": "false",
    }
    run(page, f"SELECT {', '.join(shown)}")
    expect(page.locator(".grid")).to_be_visible()
    assert page.locator(".grid td").all_text_contents() == list(shown.values())


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")


def revoke(page: Page) -> None:
    """The tab's token becomes one that belongs to no user, and the next request finds that out."""
    page.evaluate("sessionStorage.setItem('token', 'revoked')")
    page.get_by_role("link", name="Queries").click()


@pytest.mark.parametrize("leave", [lambda page: button(page, "Sign out").click(), revoke], ids=["sign-out", "revoked"])
def test_the_next_user_of_a_tab_finds_an_empty_editor(page, cluster_with_users, security, leave):
    page.goto(cluster_with_users(workers=0).urls()[0] + "/#/editor")
    sign_in(page, security.tokens["ann"])
    run(page, "SELECT 'a secret'")
    page.route("**/v1/queries/web-*", lambda it: it.abort() if it.request.method == "DELETE" else it.continue_())
    button(page, "Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text("has not been delivered yet")
    leave(page)
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.get_by_role("alert").count() == 0

    sign_in(page, security.tokens["bob"])
    expect(page.locator("#user")).to_have_text("bob")
    page.get_by_role("link", name="Editor").click()
    assert page.get_by_label("SQL").input_value() == ""
    seen = page.evaluate("JSON.stringify(sessionStorage) + document.body.innerHTML")
    assert "secret" not in seen and "web-" not in seen


def test_a_user_whose_token_has_expired_finds_their_statement_again(page, cluster_with_users, security):
    page.goto(cluster_with_users().urls()[0] + "/#/editor")
    sign_in(page, security.tokens["ann"])
    run(page, "SELECT 'mine'")
    expect(page.locator(".badge")).to_have_text("complete")
    revoke(page)
    sign_in(page, security.tokens["ann"])
    page.get_by_role("link", name="Editor").click()
    expect(page.locator(".grid td")).to_have_text("mine")
    assert page.get_by_label("SQL").input_value() == "SELECT 'mine'"


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_the_question_about_a_live_write_follows_its_end(page, cluster, is_cancelled):
    cluster.workers[0].kill()
    run(page, INSERT)
    expect(button(page, "Cancel")).to_be_visible()
    button(page, "Run").click()
    expect(page.locator("main .banner")).to_contain_text("goes on unless you cancel it")
    button(page, "Cancel").click() if is_cancelled else cluster.add_worker()
    expect(page.locator(".badge")).to_have_text("cancelled" if is_cancelled else "complete")
    said = page.locator("main .banner").all_text_contents()
    assert said == ([] if is_cancelled else ["This write has been made already.Send it anyway"])


def test_a_delete_that_is_selected_within_a_comment_does_not_run_unasked(page, cluster):
    ids, editor = submitted_ids(page), page.get_by_label("SQL")
    editor.fill("-- DELETE FROM local.default.t\n-- WHERE x = 1")
    editor.evaluate("it => it.setSelectionRange(3, it.value.indexOf('\\n'))")
    button(page, "Run").click()
    expect(page.locator(".banner, .grid")).to_be_visible()
    assert rows(cluster) == [1, 2, 3] and not ids


def test_run_leaves_no_query_running_unasked(page, cluster):
    cluster.workers[0].kill()
    ids, client = submitted_ids(page), cluster.client()
    run(page, "SELECT sum(x) FROM local.default.t")
    expect(button(page, "Cancel")).to_be_visible()
    button(page, "Run").dblclick()
    run(page, "SELECT sum(x + 1) FROM local.default.t")
    expect(page.locator("main .banner")).to_contain_text("still running", timeout=30_000)
    [first] = ids

    button(page, "Cancel it and send this").click()
    assert client.wait_ended(first)["state"] == "cancelled"
    cluster.add_worker()
    expect(page.locator(".grid td")).to_have_text("9")
    assert len(ids) == 2


def test_cancel_keeps_the_keyboards_focus(page, cluster):
    cluster.workers[0].kill()
    run(page, "SELECT sum(x) FROM local.default.t")
    button(page, "Cancel").focus()
    page.evaluate("window.focused = document.activeElement")
    wait_until(lambda: not page.evaluate("focused.isConnected"), "the button was drawn again")
    page.keyboard.press("Enter")
    expect(page.locator(".badge")).to_have_text("cancelled", timeout=30_000)


def test_megabytes_of_sql_get_an_answer(page, cluster):
    page.get_by_label("SQL").evaluate(
        "it => { it.value = 'SELECT 7 -- ' + 'x'.repeat(2_800_000); it.dispatchEvent(new Event('input')) }"
    )
    button(page, "Run").click()
    expect(page.locator(".grid td, .failure")).to_have_count(1)


def test_the_time_shown_includes_an_outage_of_every_coordinator(page, cluster):
    cluster.workers[0].kill()
    ids, [coordinator] = submitted_ids(page), cluster.coordinators
    run(page, INSERT)
    expect(button(page, "Cancel")).to_be_visible()
    accepted = time.monotonic()
    coordinator.kill()
    time.sleep(5)
    cluster.add_coordinator(port=urlsplit(coordinator.url).port)
    least_ms = (time.monotonic() - accepted) * 1000
    cluster.add_worker()
    expect(page.locator(".badge")).to_have_text("complete")
    client = cluster.client()
    elapsed_ms = client.status(*ids)["elapsed_ms"]
    assert elapsed_ms >= least_ms
    expect(page.locator(".actions .dim")).to_contain_text(
        re.compile(rf"^({elapsed_ms // 1000}|{elapsed_ms // 1000 + 1})\D|min")
    )
    assert client.query(f"SELECT elapsed_ms FROM system.runtime.queries WHERE query_id = '{ids.pop()}'").rows == [
        (elapsed_ms,)
    ]


def test_a_list_that_lacks_queries_says_so(page, cluster):
    page.route("**/v1/queries?*", lambda route: route.fulfill(json={"queries": [], "whole": False}))
    page.get_by_role("link", name="Queries").click()
    wait_until(page.locator(".note").count, "the list")
    assert page.get_by_text("Some queries are missing").is_visible()
