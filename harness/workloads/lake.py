"""A cluster that reaches a REST catalog in two ways: as `lake` through a gateway, and as `direct` past it."""

import contextlib
import json
import re
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table

from ..clients.client import QueryFailed
from ..cluster import Cluster
from ..services.gateway import Gateway, Request
from ..services.s3 import s3_env
from ..system.process import wait_until

# Any request that changes the catalog. Staging a table does not, nor does signing in.
CHANGE = r"^(POST|DELETE) (?!.*(stage-create|oauth/tokens))"
ALWAYS = float("inf")
# A scene's schema, or a statement's private mark.
OWN_NAME = re.compile(r"\bs[0-9a-f]{12}|holdfast_private_[0-9a-f]{32}")


class Lake:
    """Statements run in a fresh schema. `other` is another engine."""

    def __init__(self, cluster: Cluster, gateway: Gateway, other: RestCatalog):
        self.cluster, self.gateway, self.other, self.client = cluster, gateway, other, cluster.client()
        self.schema = f"s{uuid.uuid4().hex[:12]}"
        # The collector goes on tidying up after earlier scenes, which must spring no trap of this one.
        gateway.ignore(name for request in list(gateway.seen) for name in OWN_NAME.findall(str(request)))
        gateway.clear()
        self.direct(f"CREATE SCHEMA {self.schema}")

    def submit(self, sql: str, catalog: str = "lake") -> str:
        return self.client.submit(sql, catalog=catalog, schema=self.schema)["id"]

    def ending(self, query: str) -> str:
        """`complete`, or the error's code."""
        status = self.client.wait_ended(query)
        return status["error"]["code"] if status.get("error") else status["state"]

    def run(self, sql: str) -> str:
        try:
            return self.ending(self.submit(sql))
        except QueryFailed as refusal:
            return refusal.code

    def direct(self, *statements: str) -> list[tuple]:
        """The rows of the last."""
        return [self.client.result(self.submit(sql, "direct")).rows for sql in statements][-1]

    def contents(self) -> dict[str, list[int]]:
        """The column `n` of each table and view."""
        names = [name for (name,) in self.direct("SHOW TABLES")]
        return {name: [n for (n,) in self.direct(f'SELECT n FROM "{name}" ORDER BY n')] for name in names}

    def table(self) -> Table:
        """The table `t`, as the other engine has it."""
        return self.other.load_table((self.schema, "t"))

    def keep(self, pattern: str, meanwhile: Callable[[], object] = lambda: None) -> list[Request]:
        """The next match is not forwarded, but put in the list. Its connection ends after `meanwhile`."""
        kept: list[Request] = []

        def keep(request: Request) -> None:
            meanwhile()
            kept.append(request)

        self.gateway.on(pattern, keep)
        return kept

    def lose_answer(self, pattern: str, meanwhile: Callable[[], object] = lambda: None) -> list[Request]:
        """The same, but the catalog carries it out first."""
        lost: list[Request] = []

        def lose(request: Request) -> None:
            assert request.forward().status < 300
            meanwhile()
            lost.append(request)

        self.gateway.on(pattern, lose)
        return lost

    def leftovers(self) -> list[str]:
        """The private names and tags in this schema, and the private namespaces that the gateway has seen made."""
        tables = self.other.list_tables(self.schema)
        names = [it[-1] for it in tables + self.other.list_views(self.schema)]
        names += [ref for it in tables if "_private_" not in it[-1] for ref in self.other.load_table(it).refs()]
        made = [
            json.loads(it.body)["namespace"][0]
            for it in self.gateway.seen
            if str(it).startswith("POST /v1/namespaces ")
        ]
        names += [name for name in made if self.other.namespace_exists(name)]
        return [name for name in names if "holdfast_private_" in name]

    def wait_until_tidy(self) -> None:
        wait_until(lambda: not self.leftovers(), "what the statement left in the catalog to go")


def rewrite_and_expire(table: Table, keeps_tokens: bool, keeps_metadata_files: bool = False) -> None:
    """Another engine removes the tags, rewrites the data files, and expires every snapshot but its last."""
    for tag in table.refs().keys() - {"main"}:
        table.manage_snapshots().remove_tag(tag).commit()
    if not keeps_tokens:
        table.transaction().remove_properties("holdfast.latest-writes").commit_transaction()
    table.overwrite(table.scan().to_arrow())
    table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()
    if not keeps_metadata_files:
        for earlier in table.refresh().metadata.metadata_log:
            Path(earlier.metadata_file.removeprefix("file:")).unlink()


@contextlib.contextmanager
def lake_cluster(
    folder: Path,
    url: str,
    env: Mapping[str, str] | None = None,
    more_catalogs: Sequence[str] = (),
    key_lifetime: str | None = None,
    **settings: object,
) -> Iterator[tuple[Cluster, Gateway]]:
    server, mark, options = url.partition("?")
    env = dict(env or s3_env("http://127.0.0.1:9"))
    env |= {f"ICEBERG_CREDENTIAL_{name}": env.get("ICEBERG_CREDENTIAL", "") for name in ("LAKE", "DIRECT")}
    with Gateway(server, key_lifetime) as gateway:
        settings = {
            "catalog": [f"lake={gateway.url}{mark}{options}", f"direct={url}", *more_catalogs],
            "sweep_seconds": 1,
            **settings,
        }
        with Cluster(folder, None, env=env, coordinator=settings) as cluster:
            yield cluster.start(workers=1), gateway
