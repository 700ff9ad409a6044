"""Trino's client protocol, spoken directly so that each answer is on the record."""

from urllib.parse import urlsplit

from check.clients import api
from check.clients.client import Client, Query
from check.queries import Template


def start(client: Client, query: Query, sql: str, template: Template) -> dict:
    """A statement has no id until it is answered, so a POST that is repeated makes a new query."""
    session = {
        "X-Trino-Time-Zone": template.time_zone,
        "X-Trino-Session": ",".join(f"{name}={limit}" for name, limit in template.limits.items()),
    }
    headers = _headers(query) | {name: value for name, value in session.items() if value}
    return client.insist(query, "trino start", "POST", "/v1/statement", body=sql, headers=headers)


def follow(client: Client, query: Query, answer: dict, cancels: float = 0.01) -> None:
    """Follows the links to the end, on any coordinator. Some it asks for twice, as if an answer had been lost."""
    step = 0
    while answer["code"] == 200 and (link := answer["body"].get("nextUri")):
        step += 1
        parts = urlsplit(link)
        path = f"{parts.path}?{parts.query}".rstrip("?")
        options = {"path": path, "headers": _headers(query), "step": step}
        if client.draw.random() < cancels:
            client.insist(query, "trino cancel", "DELETE", **options)
        if client.draw.random() < 0.2:
            client.insist(query, "trino next", "GET", **options, discarded=True)
            client.move()
        answer = client.insist(query, "trino next", "GET", **options)
    api.status(client, query)


def _headers(query: Query) -> dict[str, str]:
    return {"X-Trino-User": query.user, "X-Trino-Catalog": "holdfast", "X-Trino-Schema": "default"}
