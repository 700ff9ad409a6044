"""A connection is a list of coordinators and the settings of its queries. Coordinators keep no session."""

import os
import re
import secrets
import time
from collections.abc import Sequence
from typing import Any, Self
from urllib.parse import quote

from .cursor import Cursor
from .errors import InterfaceError, NotSupportedError, about
from .query import Query, interrupt
from .transport import Transport
from .values import bind

# What surely only reads. Anything else is taken for a write until the engine has said what it is.
READS = re.compile(
    r"(?:\s|\(|--[^\n\r]*|/\*.*?\*/)*+(?:select|with|values|table|show|desc|describe|explain)\b", re.I | re.S
)


class Connection:
    """
    url: one coordinator or several, in a list or with commas. The default is HOLDFAST_URL, or http://127.0.0.1:8080.
    token: yours, if the cluster has users. The default is HOLDFAST_TOKEN.
    tls_ca: a file of PEM certificates to trust, instead of the system's. The default is HOLDFAST_TLS_CA.
    catalog, schema: where a table is looked for, unless its name says.
    time_zone: such as Europe/Paris or +05:30. The default is UTC.
    query_class: "dashboard" is served before "adhoc".
    page_rows: the most rows in a page.
    reuse: with False, each query does all of its work itself.
    retry_seconds: give up once no coordinator has answered for this long. The query carries on.
    progress: whether a slow query shows a bar. By default it does on a terminal and in a notebook.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        tls_ca: str | None = None,
        catalog: str | None = None,
        schema: str | None = None,
        time_zone: str | None = None,
        query_class: str = "adhoc",
        page_rows: int | None = None,
        reuse: bool | None = None,
        retry_seconds: float = 300,
        progress: bool | None = None,
    ):
        url = url or os.environ.get("HOLDFAST_URL", "http://127.0.0.1:8080")
        self._transport: Transport | None = Transport(
            url.split(",") if isinstance(url, str) else url,
            token or os.environ.get("HOLDFAST_TOKEN"),
            tls_ca or os.environ.get("HOLDFAST_TLS_CA"),
            retry_seconds,
        )
        settings = {"catalog": catalog, "schema": schema, "time_zone": time_zone}
        settings |= {"class": query_class, "page_rows": page_rows, "reuse": reuse}
        self._settings = {name: value for name, value in settings.items() if value is not None}
        self._progress = progress

    def sql(self, sql: str, parameters: Sequence[Any] = (), *, id: str | None = None) -> Query:
        """Returns once the query is accepted. The same SQL under the same `id` is the same query, and runs once."""
        body = {"sql": bind(sql, parameters), **self._settings}
        return self._query(
            "PUT", id or f"py-{int(time.time()):08x}{secrets.token_hex(12)}", body, may_write=not READS.match(sql)
        )

    def attach(self, id: str) -> Query:
        """A query that was submitted earlier, by any client."""
        return self._query("GET", id, None, may_write=True)

    def cursor(self) -> Cursor:
        self._open()
        return Cursor(self)

    def commit(self) -> None:
        """Every statement commits by itself."""
        self._open()

    def rollback(self) -> None:
        raise NotSupportedError("there are no transactions")

    def close(self) -> None:
        """Queries carry on, and can be attached to."""
        if self._transport:
            self._transport.close()
        self._transport = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _open(self) -> Transport:
        if self._transport is None:
            raise InterfaceError("the connection is closed")
        return self._transport

    def _query(self, method: str, id: str, body: dict | None, may_write: bool) -> Query:
        transport = self._open()
        path = f"queries/{quote(id, safe='')}"
        try:
            with about(id, may_write):
                status = transport.request(method, path, body).json()
            transport.discover()
        except KeyboardInterrupt as interruption:
            if method == "PUT":
                interrupt(transport, id, path, interruption)
            raise
        # Earlier releases do not say whether it writes.
        return Query(transport, {"writes": may_write} | status, self._progress)


connect = Connection
