"""Users who export rows with `UNLOAD`, and another program that reads what is in each place."""

import contextlib
import gzip
import io
import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq

from check import statements
from check.bucket import Bucket
from check.clients.authors import ATTENTIVE, HABITS, READING, Authors
from check.clients.client import Client
from check.clients.inspector import PATIENCE_SECONDS, READERS
from check.journal import now
from check.plan import GUEST

SHARE_OF_RACES = 0.3


class Exporters(Authors):
    TEAM = "export_"
    VOLLEY_AT_COORDINATORS, VOLLEY_AT_A_SIEGE = 1, 4
    VOLLEY_CLIENTS = 2

    def jobs(self) -> list[Callable]:
        self._places = itertools.count()
        return [self._fire_volleys, self._write_on]

    def inspect(self) -> None:
        """Reads every place once more, when the collector has had its time."""
        bucket, deadline = Bucket(self._plan), now() + PATIENCE_SECONDS

        def look(place: str) -> None:
            while (found := _read_place(bucket, place))["strays"] and now() < deadline:
                time.sleep(1)
            self._record.add(event="place", table=place, last=True, **found)

        with ThreadPoolExecutor(READERS) as pool:
            list(pool.map(look, self.tables))

    def _write(self, client: Client) -> None:
        place, draw = f"{self._prefix}{next(self._places)}", client.draw
        self.tables.append(place)
        if draw.random() < 0.05:
            self._run(client, statements.DENIED_EXPORT, {"table": place}, READING, GUEST)
        elif draw.random() < SHARE_OF_RACES:
            with contextlib.closing(self._client(place)) as rival, ThreadPoolExecutor(2) as pool:
                list(pool.map(self._export, [client, rival], [place] * 2, [ATTENTIVE] * 2))
        else:
            self._export(client, place, HABITS)

    def _export(self, client: Client, place: str, habits: dict) -> None:
        template = client.draw.choice(list(statements.EXPORT.values()))
        values = {"table": place, "format": client.draw.choice(statements.EXPORT_FORMATS)}
        if self._run(client, template, values, habits).ended == "complete":
            self._record.add(event="place", table=place, last=False, **_read_place(Bucket(self._plan), place))


def _read_place(bucket: Bucket, place: str) -> dict:
    """Whether it has `_SUCCESS`, a summary of the rows of its public files, and the files that workers have left."""
    folder = f"{statements.EXPORTS}/{place}/"
    names = sorted(key.removeprefix(folder) for key in bucket.keys(folder, even_empty=True))
    parts = [_read_file(name, bucket.get(folder + name)) for name in names if not name.startswith("_")]
    rows = []
    if parts:
        db = duckdb.connect(config={"threads": 1})
        db.register("export", pa.concat_tables(parts))
        rows = db.execute(statements.summary("export")).fetchall()
    strays = [name for name in names if name.startswith("_holdfast-") and "/" in name]
    return {"success": "_SUCCESS" in names, "rows": rows, "strays": strays}


def _read_file(name: str, content: bytes) -> pa.Table:
    file = io.BytesIO(gzip.decompress(content) if name.endswith(".gz") else content)
    if ".csv" in name:
        return pyarrow.csv.read_csv(file)
    return pyarrow.json.read_json(file) if ".json" in name else pq.read_table(file)
