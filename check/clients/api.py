"""Holdfast's own HTTP API, and the ways in which a user may treat a query through it."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from check.bucket import Bucket
from check.clients.client import ARROW, TRY_AGAIN, Client, Query
from check.plan import ADMIN, EXPIRY_SLACK_SECONDS, RETENTION_SECONDS, USERS

ACCEPTED = (200, 201)


def _submission(query: Query, variant: int = 0) -> dict:
    """Variants differ only in a comment: the same answer, but other SQL."""
    request = query.request | ({"sql": f"{query.request['sql']} -- {variant}"} if variant else {})
    path = f"/v1/queries/{query.id}"
    return {"op": "submit", "method": "PUT", "path": path, "body": json.dumps(request), "variant": variant}


def submit(client: Client, query: Query, variant: int = 0, **notes) -> bool:
    submission = _submission(query, variant) | notes
    answer = client.send(query, **submission)
    if answer["code"] == 429:
        status(client, query)
    if answer["code"] in TRY_AGAIN:
        client.move()
        answer = client.insist(query, **submission)
    return answer["code"] in ACCEPTED


def submit_once(client: Client, query: Query, **notes) -> None:
    client.send(query, **_submission(query), **notes)


def status(client: Client, query: Query, **notes) -> dict:
    answer = client.insist(query, "status", "GET", f"/v1/queries/{query.id}", **notes)
    if (state := answer["body"].get("state")) in ("complete", "failed", "cancelled"):
        query.ended, query.ended_by = state, min(query.ended_by, answer["t1"])
        query.error = (answer["body"].get("error") or {}).get("code")
        query.failed_after_a_takeover = state == "failed" and answer["body"]["stats"]["takeovers"] > 0
        query.expired_at = min(query.expired_at, answer["t1"] + RETENTION_SECONDS + EXPIRY_SLACK_SECONDS)
    return answer


def page(client: Client, query: Query, number: int, **notes) -> dict:
    ask = client.send if query.spoilt else client.insist
    headers = {"Accept": ARROW} if client.draw.random() < 0.3 else {}
    path = f"/v1/queries/{query.id}/pages/{number}"
    return ask(query, "page", "GET", path, headers=headers, page=number, spoilt=query.spoilt, **notes)


def acknowledge(client: Client, query: Query, number: int, **notes) -> dict:
    body = json.dumps({"page": number})
    return client.insist(query, "ack", "POST", f"/v1/queries/{query.id}/ack", body=body, page=number, **notes)


def cancel(client: Client, query: Query, **notes) -> dict:
    return client.insist(query, "cancel", "DELETE", f"/v1/queries/{query.id}", **notes)


def read_pages(client: Client, query: Query) -> None:
    """Reads to the end. On the way it acknowledges, looks back, and crashes to resume on another coordinator."""
    number, draw = 0, client.draw
    while (answer := page(client, query, number))["code"] == 200:
        if draw.random() < 0.25:
            acknowledge(client, query, number if draw.random() < 0.8 else draw.randint(0, number))
        if answer["body"].get("last", True):
            query.read_whole = True
            if draw.random() < 0.3:
                page(client, query, number + 1)
            break
        number += 1
        if draw.random() < 0.06:
            client.move()
            page(client, query, draw.randrange(number))
        elif draw.random() < 0.06:
            client.move()
            mark = status(client, query)["body"].get("acknowledged")
            number = 0 if mark is None else min(mark + 1, number)
    status(client, query)


def read(client: Client, query: Query) -> None:
    if submit(client, query):
        time.sleep(client.draw.uniform(0, 0.1))
        status(client, query)
        read_pages(client, query)


def race(client: Client, query: Query) -> None:
    """Submits one id at two coordinators at once, with the same SQL or with two."""
    rival = Client(client.plan, client.record, query.id)
    variant = client.draw.randrange(2)
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(submit, rival, query, variant)
        accepted = [submit(client, query), other.result()]
    rival.close()
    if any(accepted):
        read_pages(client, query)


def cancel_midway(client: Client, query: Query) -> None:
    if submit(client, query):
        if client.draw.random() < 0.5:
            page(client, query, 0)
        else:
            time.sleep(client.draw.uniform(0, 0.4))
        client.move()
        cancel(client, query)
        client.move()
        read_pages(client, query)


def dawdle(client: Client, query: Query) -> None:
    """Lets a result pause, and then rests after some of its pages. It may first ask for one that is far ahead."""
    if not submit(client, query):
        return
    for number in range(client.draw.randrange(1, 4)):
        for _ in range(client.draw.randrange(1, 8)):
            time.sleep(0.5)
            status(client, query)
        if client.draw.random() < 0.2:
            far = number + 1000
            client.send(query, "page", "GET", f"/v1/queries/{query.id}/pages/{far}", page=far, spoilt=False, wait=0.3)
        client.move()
        if page(client, query, number)["body"].get("last", True):
            break
    read_pages(client, query)


def walk_away(client: Client, query: Query) -> None:
    """Nobody asks after this query until the audit, and it must end all the same."""
    submit(client, query)


def hang_up(client: Client, query: Query) -> None:
    """Leaves before the answer to the submission. The audit must find no query, or a whole one."""
    submit_once(client, query, wait=client.draw.uniform(0.002, 0.05))


def intrude(client: Client, query: Query) -> None:
    """Another user tries everything on a running query, and its own user tries other SQL under its id."""
    if submit(client, query):
        stranger = next(user for user in USERS if user != query.user)
        cancel(client, query, user=stranger)
        submit(client, query, user=stranger)
        submit(client, query, variant=1)
        read_pages(client, query)
        status(client, query, user=stranger)
        page(client, query, 0, user=stranger)
        acknowledge(client, query, 0, user=stranger)
        status(client, query, user=ADMIN)
        acknowledge(client, query, 1_000_000)


def spoil_pages(client: Client, query: Query) -> None:
    """Damages a result in the store once it has been read. Then any page may be refused, but none may be different."""
    read(client, query)
    if query.read_whole:
        query.spoilt, bucket = True, Bucket(client.plan)
        for key in bucket.newest(f"store/pages/{query.id}/", 100):
            bucket.spoil(key, lose=client.draw.random() < 0.3)
        for number in range(status(client, query)["body"].get("pages", 0)):
            client.move()
            page(client, query, number)


def recall(client: Client, query: Query) -> None:
    """Sends a query again that has left the ledger for the archive, and reads one of its pages."""
    if query.request:
        submit(client, query, archived=True)
    pages = status(client, query, archived=True)["body"].get("pages")
    page(client, query, client.draw.randrange(pages or 1), archived=True)


def audit(client: Client, query: Query) -> None:
    """Comes back to a query long after, to see that it has ended and that nothing about it has changed."""
    while (answer := status(client, query, audit=True))["body"].get("state") in ("queued", "running"):
        read_pages(client, query)
    if answer["code"] not in (200, 410):
        return
    if query.request and client.draw.random() < 0.2:
        submit(client, query)
    if answer["body"].get("state") == "complete" and not query.read_whole:
        read_pages(client, query)
    else:
        page(client, query, client.draw.randrange(answer["body"].get("pages") or 1))
