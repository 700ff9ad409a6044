"""What a run left behind: the written tables as PyIceberg and DuckDB read them, the audit log, and the store."""

import contextlib
import datetime
import functools
import io
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from pyiceberg.io import FileIO
from pyiceberg.io.pyarrow import _read_deletes
from pyiceberg.manifest import DataFileContent, ManifestContent
from pyiceberg.table.metadata import TableMetadata, TableMetadataUtil
from pyiceberg.table.snapshots import Snapshot

from check import changes, statements
from check.bucket import Bucket
from check.clients import api
from check.clients.client import Client, GaveUpError, Query
from check.clients.iceberg import ROOT
from check.journal import now
from check.plan import ADMIN, HISTORY_SECONDS, SKEW_SECONDS, Plan, token
from check.record import Record

# Both the audit log and the removal of files are promised within two sweeps, which are 20 s.
PATIENCE_SECONDS = 60
QUERY_SECONDS = 180
READERS = 6
AUDITED = ("id", "user", "principal", "state", "error_code")


class MissingFileError(Exception):
    """The bucket's listing does not have it."""


class _File:
    def __init__(self, content: bytes):
        self._content = content

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(self._content)


class _BucketIO(FileIO):
    """Lets PyIceberg read through the check's own access to the store."""

    def __init__(self, bucket: Bucket, keys: set[str]):
        super().__init__()
        self._bucket = bucket
        self._keys = keys

    def new_input(self, location: str) -> _File:
        if (key := location.removeprefix(ROOT)) not in self._keys:
            raise MissingFileError(location)
        return _File(self._bucket.get(key))

    def new_output(self, location: str):
        raise NotImplementedError

    def delete(self, location: str):
        raise NotImplementedError


class Inspector:
    def __init__(self, plan: Plan, record: Record):
        self._plan = plan
        self._record = record
        self._bucket = Bucket(plan)

    def read_tables(self, catalog: str, names: list[str], has_changes: bool, queries: list[Query]) -> None:
        with ThreadPoolExecutor(READERS) as pool:
            places = list(pool.map(functools.partial(self._metadata_file, catalog), names))
            files = _BucketIO(self._bucket, self._bucket.keys(f"{catalog}/"))
            tables = list(pool.map(functools.partial(_read_table, catalog, files, has_changes), places))
        named = {path for table in tables for path in table.pop("files")}
        kept = self._kept_folders(queries) if has_changes and catalog == statements.REST_CATALOG else set()
        deadline = now() + PATIENCE_SECONDS
        for name, table in zip(names, tables, strict=True):
            # An expiry may leave orphans.
            jobs = [it for snapshot in table["snapshots"] for it in snapshot["fences"] if changes.JOB in it["query"]]
            expired = {snapshot["id"] for snapshot in table["snapshots"] + jobs if snapshot["rows"] is None}
            while (strays := self._data_files(table["location"], expired | kept) - named) and now() < deadline:
                time.sleep(1)
            self._record.add(event="table", table=name, strays=sorted(strays), **table)

    def read_audit_log(self, ended: set[str]) -> None:
        deadline = now() + PATIENCE_SECONDS
        while True:
            lines = self._audit_lines()
            if ended <= {line["id"] for line in lines if line["state"] != "refused"} or now() > deadline:
                break
            time.sleep(2)
        self._record.add(event="audit log", lines=lines)

    def read_history(self, queries: list[Query]) -> set[str]:
        """Returns the accepted queries in it. They are in the archive, since their lines were written with it."""
        began = now()
        due = {query.id for query in queries if query.ended_by < began - HISTORY_SECONDS}
        for attempt in itertools.count():
            rows = self.ask(f"history-{attempt}", changes.HISTORY_COLUMNS)
            lines = [dict(zip(AUDITED, row, strict=True)) for row in rows]
            accepted = {line["id"] for line in lines if line["state"] != "refused"}
            if due <= accepted or now() > began + PATIENCE_SECONDS:
                break
            time.sleep(2)
        self._record.add(event="history", due=sorted(due), lines=lines)
        return accepted

    def note_audited(self, engine: int) -> None:
        began = now()
        if lines := self._audit_lines(engine):
            self._record.add(event="audit so far", t0=began, ids=[x["id"] for x in lines if x["state"] != "refused"])

    def search_catalog(self) -> None:
        """For the private names and the tags that statements use on their way through REST."""
        deadline = now() + PATIENCE_SECONDS
        while (traces := self._traces()) and now() < deadline:
            time.sleep(2)
        self._record.add(event="traces", names=traces)

    def _traces(self) -> list[str]:
        def ask(path: str) -> dict:
            return requests.get(f"{self._plan.url(self._plan.store, 'catalog')}/v1/namespaces{path}", timeout=60).json()

        tables, views = ([it["name"] for it in ask(f"/default/{kind}")["identifiers"]] for kind in ("tables", "views"))
        refs = [ref for table in tables for ref in ask(f"/default/tables/{table}").get("metadata", {}).get("refs", {})]
        schemas = [name for (name,) in ask("")["namespaces"]]
        return [name for name in schemas + tables + views + refs if "holdfast_private_" in name]

    def search_store(self, ended: set[str], expired: set[str]) -> None:
        """For the outputs of the queries that have ended, and the pages and records of those that have expired."""
        deadline, due = now() + PATIENCE_SECONDS, {"outputs": ended, "pages": expired, "records": expired}
        while True:
            keys = [
                key
                for folder, queries in due.items()
                for key in self._bucket.keys(f"store/{folder}/")
                if key.split("/")[2] in queries
            ]
            if not keys or now() > deadline:
                break
            time.sleep(2)
        self._record.add(event="leftovers", keys=sorted(keys))

    def _kept_folders(self, queries: list[Query]) -> set[int]:
        """A change of rows that is taken over and then meets a conflict may keep its files for an hour or two."""
        failed = {query.id for query in queries if query.failed_after_a_takeover}
        notes = (key.split("/")[2:] for key in self._bucket.keys("store/writes/"))
        return {_snapshot_id(folder) for query, folder in notes if query in failed}

    def _data_files(self, location: str | None, but_for: set[int]) -> set[str]:
        keys = self._bucket.keys(f"{location.removeprefix(ROOT)}/data/") if location else ()
        return {ROOT + key for key in keys if _snapshot_id(key.split("/data/")[1]) not in but_for}

    def _metadata_file(self, catalog: str, table: str) -> str | None:
        """Only the engine can say which is the current one. Without an answer, the table counts as never made."""
        sql = f'SELECT file FROM {catalog}.default."{table}$metadata_log_entries"'
        rows = self.ask(f"find-{table}", sql)
        return rows[-1][0] if rows else None

    def ask(self, name: str, sql: str) -> list[tuple]:
        query, rows = Query(name, ADMIN, {"sql": sql, "page_rows": 10_000}, now() + QUERY_SECONDS), []
        with contextlib.suppress(GaveUpError), contextlib.closing(Client(self._plan, self._record, name)) as client:
            for number in itertools.count() if api.submit(client, query) else ():
                if "digest" not in (page := api.page(client, query, number)["body"]):
                    break
                rows += self._record.pages.get(page["digest"])
                if page["last"]:
                    return rows
        return []

    def _audit_lines(self, engine: int = 0) -> list[dict]:
        span = (self._plan.start + min(SKEW_SECONDS), now() + max(SKEW_SECONDS))
        days = {datetime.datetime.fromtimestamp(moment, datetime.UTC).date() for moment in span}
        url = self._plan.url(self._plan.engines[engine], "coordinator")
        headers = {"Authorization": f"Bearer {token(ADMIN)}"}
        try:
            answers = [requests.get(f"{url}/v1/audit/{day}", headers=headers, timeout=60) for day in days]
        except requests.RequestException as error:
            self._record.add(event="audit unread", t0=now(), why=repr(error))
            return []
        for answer in answers:
            if not answer.ok:
                self._record.add(event="audit unread", t0=now(), why=answer.text)
        lines = [json.loads(line) for answer in answers if answer.ok for line in answer.content.splitlines()]
        return [{name: line.get(name) for name in AUDITED} for line in lines]


def _snapshot_id(folder: str) -> int:
    """A write's folder is named after its token, whose first 63 bits are the id of the snapshot that it would add."""
    return int(folder[:16], 16) >> 1


def _read_table(catalog: str, files: _BucketIO, has_changes: bool, metadata_file: str | None) -> dict:
    """Every snapshot in the order of their commits: the query that made it, and a summary of all its rows.

    One that has expired is found in an earlier metadata file, and has `None` for its rows. A warehouse's rollback
    adds none, so the snapshot that it made current is listed again, with `None` for its query. Those that must change
    no row, of a failed write or of automatic upkeep, are the `fences` of the one before.
    """
    table = {"location": None, "current": None, "snapshots": [], "missing": [], "files": set()}
    if not metadata_file:
        return table
    db, entries = duckdb.connect(config={"threads": 1}), {}
    rows_of = functools.cache(lambda path: pq.read_table(files.new_input(path).open()))
    deletes_of = functools.cache(functools.partial(_read_deletes, files))

    def summarise(snapshot: Snapshot) -> list[tuple]:
        named = []
        for manifest in snapshot.manifests(files):
            if manifest.manifest_path not in entries:
                entries[manifest.manifest_path] = manifest.fetch_manifest_entry(files)
            named += [entry.data_file for entry in entries[manifest.manifest_path]]
        table["files"] |= {file.file_path for file in named}
        deletes = [deletes_of(file) for file in named if file.content != DataFileContent.DATA]
        paths = [file.file_path for file in named if file.content == DataFileContent.DATA]
        if not paths:
            return []
        parts = [_without(rows_of(path), [it[path] for it in deletes if path in it]) for path in paths]
        db.register("snapshot", pa.concat_tables(parts, promote_options="permissive"))
        return db.execute((changes if has_changes else statements).summary("snapshot")).fetchall()

    def load(file: str) -> TableMetadata:
        return TableMetadataUtil.parse_raw(files.new_input(file).open().read())

    try:
        metadata = load(metadata_file)
        table |= {"location": metadata.location, "current": metadata.current_snapshot_id}
        earlier = [load(entry.metadata_file) for entry in metadata.metadata_log] if has_changes else []
        snapshots = {it.snapshot_id: it for version in (*earlier, metadata) for it in version.snapshots}
        commits = [(it.sequence_number, it, it.summary["holdfast.query-id"]) for it in snapshots.values()]
        for before, after in itertools.pairwise((*earlier, metadata)):
            if after.current_snapshot_id != before.current_snapshot_id and before.snapshot_by_id(
                after.current_snapshot_id
            ):
                commits.append((after.last_sequence_number, snapshots[after.current_snapshot_id], None))
        table["columns"] = metadata.schema().column_names
        for _, snapshot, query in sorted(commits, key=lambda commit: commit[0]):
            rows = summarise(snapshot) if metadata.snapshot_by_id(snapshot.snapshot_id) else None
            found = {"id": snapshot.snapshot_id, "query": query, "rows": rows}
            found |= {name: int(snapshot.summary[name] or 0) for name in ("added-records", "added-delete-files")}
            if has_changes and rows is not None:
                found["manifests"] = sum(
                    manifest.content == ManifestContent.DATA and bool(entries[manifest.manifest_path])
                    for manifest in snapshot.manifests(files)
                )
            is_fence = (catalog, query) == (statements.REST_CATALOG, statements.FENCE)
            is_job = "holdfast.auto-upkeep" in metadata.properties and (query or "").startswith(changes.JOB)
            if (is_fence or is_job) and table["snapshots"]:
                table["snapshots"][-1]["fences"].append(found)
            else:
                table["snapshots"].append(found | {"fences": []})
    except MissingFileError as error:
        table["missing"].append(str(error))
    return table


def _without(rows: pa.Table, deletes: list[pa.ChunkedArray]) -> pa.Table:
    is_kept = np.ones(rows.num_rows, bool)
    for positions in deletes:
        is_kept[positions.to_numpy()] = False
    return rows.filter(is_kept) if deletes else rows
