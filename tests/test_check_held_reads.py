"""The independent check notices a read that is lost while it waits for its start, or just after."""

import pytest

from check import queries
from check.judge.history import Story
from check.judge.lifecycle import never_lost

HELD = {"nextUri": "http://engine/v1/statement/q/start?reads=true"}
STARTED = {"nextUri": "http://engine/v1/statement/q/0"}
READ = next(name for name, template in queries.BY_NAME.items() if not template.errors and name != "bad_sql")


def failed(code):
    return {"error": {"code": code}}


@pytest.mark.parametrize(
    ("links", "cancels", "is_lost"),
    [
        ([HELD, failed("STORE_UNAVAILABLE")], False, False),
        ([failed("CANCELLED")], True, False),
        ([failed("CANCELLED")], False, True),
        ([failed("NOT_FOUND")], True, True),
        ([HELD, STARTED, failed("STORE_UNAVAILABLE")], False, True),
    ],
)
def test_a_held_read_whose_status_is_a_404(links, cancels, is_lost):
    answers = [("trino start", 200, HELD), *[("trino cancel", 204, {})] * cancels]
    answers += [*(("trino next", 200, body) for body in links), ("status", 404, failed("NOT_FOUND"))]
    requests = [
        {"op": op, "code": code, "body": body, "step": at, "t0": at, "t1": at + 0.5}
        for at, (op, code, body) in enumerate(answers)
    ]
    assert any(never_lost(Story("q", {"template": READ}, requests))) is is_lost
