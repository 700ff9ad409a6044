"""The checks that other tests rely on can fail."""

import json
import socket
import time
from decimal import Decimal

import pyarrow as pa
import pytest

from harness import History, Oracle
from harness.answers.compare import WrongAnswer
from harness.system.relay import Relay
from harness.system.wire import Response

ROWS = "(VALUES (1, 'a'), (2, 'b'), (2, 'c'), (2, 'd'), (3, 'e')) t(k, v)"
TIED_LIMIT = f"SELECT v FROM {ROWS} ORDER BY k LIMIT 3"


@pytest.mark.parametrize(
    ("sql", "right", "wrong"),
    [
        (f"SELECT v FROM {ROWS}", ["abcde", "edcba"], ["abcd", "abcdd", "abcdee"]),
        (f"SELECT v FROM {ROWS} ORDER BY k", ["abcde", "adbce"], ["bacde", "abced"]),
        (TIED_LIMIT, ["abc", "adb"], ["abb", "abe", "bcd", "ab"]),
        (f"SELECT v FROM {ROWS} ORDER BY -k LIMIT 2 OFFSET 3", ["ba", "da"], ["bc", "ea"]),
        (f"SELECT v FROM {ROWS} LIMIT 2", ["ea", "bc"], ["aa", "az", "abc"]),
        (f"SELECT v FROM {ROWS} UNION ALL SELECT 'a' ORDER BY 1 LIMIT 3", ["aab"], ["abc"]),
    ],
)
def test_the_oracle_allows_exactly_the_orders_and_cuts_that_sql_does(sql, right, wrong):
    oracle = Oracle()
    for letters in right:
        oracle.check(sql, [(letter,) for letter in letters])
    for letters in wrong:
        with pytest.raises(WrongAnswer):
            oracle.check(sql, [(letter,) for letter in letters])


def test_the_exact_check_counts_copies():
    sql = f"SELECT k FROM {ROWS}"
    Oracle().check_exactly(sql, pa.table({"k": [3, 2, 2, 2, 1]}))
    for wrong in [1, 2, 2, 3], [1, 2, 2, 2, 2, 3], [1, 1, 2, 2, 3], [1, 2, 2, 2, None]:
        with pytest.raises(WrongAnswer):
            Oracle().check_exactly(sql, pa.table({"k": wrong}))
    Oracle().check_exactly(f"{sql} ORDER BY k", pa.table({"k": [1, 2, 2, 2, 3]}), in_order=True)
    with pytest.raises(WrongAnswer):
        Oracle().check_exactly(f"{sql} ORDER BY k", pa.table({"k": [1, 2, 2, 3, 2]}), in_order=True)


def test_the_oracle_sees_ties_far_past_the_limit():
    Oracle().check("SELECT range FROM range(100000) ORDER BY range % 2 LIMIT 1", [(99998,)])


@pytest.mark.parametrize(
    ("expression", "right", "wrong"),
    [
        ("1e0 / 3", 0.333333333333, 0.33333),
        ("2.000000 / 3", Decimal("0.666667"), Decimal("0.666666")),
        ("2e0 / 3", 0.666666666667, 0.666667),
        ("1234567890123.45", Decimal("1234567890123.4500"), Decimal("1234567890123.4501")),
        ("9007199254740993", 9007199254740993, 9007199254740992),
        ("NULL::DOUBLE", None, 0.0),
        ("0e0", -0.0, None),
        ("'NaN'::DOUBLE", float("nan"), 1.0),
    ],
)
def test_only_floats_have_a_tolerance(expression, right, wrong):
    oracle = Oracle()
    oracle.check(f"SELECT {expression}", [(right,)])
    with pytest.raises(WrongAnswer):
        oracle.check(f"SELECT {expression}", [(wrong,)])


def status(state="running", pages=0, acknowledged=None):
    return ("GET", "", None, 200, {"state": state, "owner": "c-1", "pages": pages, "acknowledged": acknowledged})


def page(number, rows=(), last=False):
    return ("GET", f"/pages/{number}", None, 200, {"rows": rows, "last": last})


def refusal(code, suffix="", retryable=False):
    return ("GET", suffix, None, code, {"error": {"code": "X", "message": "x", "retryable": retryable}})


def violations(*exchanges) -> list[str]:
    history = History()
    for method, suffix, body, code, answer in exchanges:
        response = Response(code, {}, json.dumps(answer).encode())
        history.record(time.monotonic(), "node", method, f"/v1/queries/q{suffix}", body, response)
    return history.violations()


ACK = ("POST", "/ack", {"page": 1}, 200, {})


def test_a_history_that_keeps_the_promises_passes():
    story = [refusal(404), status(), page(0), page(0), page(1, last=True), ACK, status("complete", 2, 1)]
    assert violations(*story, refusal(416, "/pages/2"), refusal(503, retryable=True)) == []


@pytest.mark.parametrize(
    "story",
    [
        [status(), refusal(404)],
        [status("cancelled"), status("running")],
        [page(0, [[1]]), page(0, [[2]])],
        [page(0, last=True), page(1)],
        [page(0, last=True), status("complete", pages=2)],
        [refusal(416, "/pages/1"), status("complete", pages=2)],
        [ACK, status(acknowledged=0)],
        [status("failed")],
        [refusal(503)],
    ],
)
def test_a_history_that_breaks_a_promise_is_caught(story):
    assert violations(*story)


def test_a_relay_goes_on_after_its_target_has_refused_a_connection():
    with socket.socket() as target:
        target.bind(("127.0.0.1", 0))
        target.settimeout(30)
        with Relay(f"127.0.0.1:{target.getsockname()[1]}") as relay:
            address = tuple(relay.endpoint.split(":"))
            with socket.create_connection(address, 30) as refused:
                assert refused.recv(1) == b""
            target.listen()
            with socket.create_connection(address, 30) as client, target.accept()[0] as server:
                server.sendall(b"!")
                assert client.recv(1) == b"!"
