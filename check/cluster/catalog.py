"""An Iceberg REST catalog, written from the specification. Each change is atomic, and it keeps all in memory."""

import copy
import json
import threading
import time
import uuid
from collections.abc import Callable
from urllib.parse import parse_qs, unquote, urlsplit

NO_SUCH = {"tables": "NoSuchTableException", "views": "NoSuchViewException"}
_NAMESPACE = "/v1/{prefix}/namespaces/{namespace}"
ENDPOINTS = [
    *(f"{method} /v1/{{prefix}}/namespaces" for method in ("GET", "POST")),
    *(f"{method} {_NAMESPACE}" for method in ("GET", "HEAD", "DELETE")),
    *(f"{method} {_NAMESPACE}/{kind}" for kind in NO_SUCH for method in ("GET", "POST")),
    *(f"{m} {_NAMESPACE}/{kind}s/{{{kind}}}" for kind in ("table", "view") for m in ("GET", "HEAD", "POST", "DELETE")),
    *(f"POST /v1/{{prefix}}/{kind}/rename" for kind in NO_SUCH),
]
# What each requirement compares: a field of its own, and one of the metadata.
REQUIREMENTS = {
    "assert-table-uuid": ("uuid", "table-uuid"),
    "assert-view-uuid": ("uuid", "view-uuid"),
    "assert-last-assigned-field-id": ("last-assigned-field-id", "last-column-id"),
    "assert-current-schema-id": ("current-schema-id", "current-schema-id"),
    "assert-last-assigned-partition-id": ("last-assigned-partition-id", "last-partition-id"),
    "assert-default-spec-id": ("default-spec-id", "default-spec-id"),
    "assert-default-sort-order-id": ("default-sort-order-id", "default-sort-order-id"),
}
# The updates that add to a list of the metadata: their own field, that list, and the field that numbers its items.
ADDITIONS = {
    "add-schema": ("schema", "schemas", "schema-id"),
    "add-spec": ("spec", "partition-specs", "spec-id"),
    "add-sort-order": ("sort-order", "sort-orders", "order-id"),
}
# The updates that choose from such a list: their own field, the metadata's, and the addition that -1 stands for.
CHOICES = {
    "set-current-schema": ("schema-id", "current-schema-id", "add-schema"),
    "set-default-spec": ("spec-id", "default-spec-id", "add-spec"),
    "set-default-sort-order": ("sort-order-id", "default-sort-order-id", "add-sort-order"),
}

Answer = tuple[int, dict | None]


class RefusalError(Exception):
    def __init__(self, code: int, kind: str, message: str):
        self.answer = code, {"error": {"code": code, "type": kind, "message": message}}


class Catalog:
    def __init__(self, location: str, write: Callable[[str, bytes], None]):
        self._location = location
        self._write = write
        self._lock = threading.Lock()
        self._properties: dict[str, dict] = {"default": {}}
        # By namespace and name: "tables" or "views", and what a load answers.
        self._entries: dict[tuple[str, str], tuple[str, dict]] = {}

    def answer(self, method: str, target: str, body: dict) -> Answer:
        url = urlsplit(target)
        try:
            with self._lock:
                return self._route(method, [unquote(part) for part in url.path.split("/")[2:]], url.query, body)
        except RefusalError as refusal:
            return refusal.answer
        except KeyError as field:
            return RefusalError(400, "BadRequestException", f"The request lacks {field}").answer

    def _route(self, method: str, path: list[str], query: str, body: dict) -> Answer:
        match method, path:
            case "GET", ["config"]:
                return 200, {"defaults": {}, "overrides": {}, "endpoints": ENDPOINTS}
            case "GET", ["namespaces"]:
                return 200, {"namespaces": [] if "parent" in parse_qs(query) else [[name] for name in self._properties]}
            case "POST", ["namespaces"]:
                if (name := "\x1f".join(body["namespace"])) in self._properties:
                    raise RefusalError(409, "AlreadyExistsException", f"Namespace already exists: {name}")
                self._properties[name] = body.get("properties") or {}
                return 200, body
            case "GET" | "HEAD", ["namespaces", space]:
                return 200, {"namespace": [space], "properties": self._namespace(space)}
            case "DELETE", ["namespaces", space]:
                self._namespace(space)
                if any(place[0] == space for place in self._entries):
                    raise RefusalError(409, "NamespaceNotEmptyException", f"Namespace {space} is not empty")
                del self._properties[space]
                return 204, None
            case "GET", ["namespaces", space, kind]:
                self._namespace(space)
                names = [place[1] for place, entry in self._entries.items() if (place[0], entry[0]) == (space, kind)]
                return 200, {"identifiers": [{"namespace": [space], "name": name} for name in names]}
            case "POST", ["namespaces", space, kind]:
                return 200, self._create(kind, (space, body["name"]), body)
            case "GET" | "HEAD", ["namespaces", space, kind, name]:
                return 200, self._load(kind, (space, name))
            case "POST", ["namespaces", space, kind, name]:
                return 200, self._commit(kind, (space, name), body)
            case "DELETE", ["namespaces", space, kind, name]:
                self._load(kind, (space, name))
                del self._entries[space, name]
                return 204, None
            case "POST", [kind, "rename"]:
                old, new = (
                    ("\x1f".join(body[end]["namespace"]), body[end]["name"]) for end in ("source", "destination")
                )
                self._load(kind, old)
                self._require_free(new)
                self._entries[new] = self._entries.pop(old)
                return 204, None
        raise RefusalError(400, "BadRequestException", f"No route for {method} {path}")

    def _namespace(self, name: str) -> dict:
        if name not in self._properties:
            raise RefusalError(404, "NoSuchNamespaceException", f"Namespace does not exist: {name}")
        return self._properties[name]

    def _require_free(self, place: tuple[str, str]) -> None:
        self._namespace(place[0])
        if place in self._entries:
            raise RefusalError(409, "AlreadyExistsException", f"Already exists: {'.'.join(place)}")

    def _load(self, kind: str, place: tuple[str, str]) -> dict:
        if self._entries.get(place, ("",))[0] != kind:
            raise RefusalError(404, NO_SUCH[kind], f"Does not exist: {'.'.join(place)}")
        return self._entries[place][1]

    def _create(self, kind: str, place: tuple[str, str], request: dict) -> dict:
        self._require_free(place)
        location = request.get("location") or "/".join((self._location, *place))
        metadata = (_new_table if kind == "tables" else _new_view)(request) | {"location": location}
        metadata["properties"] = dict(request.get("properties") or {})
        metadata["format-version"] = int(metadata["properties"].pop("format-version", metadata["format-version"]))
        _begin_row_ids(metadata)
        return {"metadata": metadata} if request.get("stage-create") else self._keep(kind, place, metadata)

    def _commit(self, kind: str, place: tuple[str, str], request: dict) -> dict:
        requirements = request.get("requirements", [])
        if {"type": "assert-create"} in requirements:
            self._namespace(place[0])
            if place in self._entries:
                raise RefusalError(409, "CommitFailedException", "Requirement failed: table already exists")
            metadata = _empty_table()
        else:
            loaded = self._load(kind, place)
            metadata = copy.deepcopy(loaded["metadata"])
            for requirement in requirements:
                if not _holds(requirement, metadata):
                    raise RefusalError(409, "CommitFailedException", f"Requirement failed: {requirement}")
            if kind == "tables":
                earlier = {"metadata-file": loaded["metadata-location"], "timestamp-ms": metadata["last-updated-ms"]}
                metadata["metadata-log"].append(earlier)
        last_added = {}
        for update in request["updates"]:
            _apply(update, metadata, last_added)
        return self._keep(kind, place, metadata)

    def _keep(self, kind: str, place: tuple[str, str], metadata: dict) -> dict:
        if kind == "tables":
            metadata["last-updated-ms"] = _now_ms()
        file = (
            f"{metadata['location']}/metadata/{len(metadata.get('metadata-log', [])):05}-{uuid.uuid4()}.metadata.json"
        )
        self._write(file, json.dumps(metadata).encode())
        self._entries[place] = kind, {"metadata-location": file, "metadata": metadata}
        return self._entries[place][1]


def _now_ms() -> int:
    return int(time.time() * 1000)


def _empty_table() -> dict:
    lists = ("schemas", "partition-specs", "sort-orders", "snapshots", "snapshot-log", "metadata-log")
    numbers = {"format-version": 2, "last-sequence-number": 0, "last-column-id": 0, "last-partition-id": 999}
    return {name: [] for name in lists} | numbers | {"table-uuid": str(uuid.uuid4()), "properties": {}, "refs": {}}


def _new_table(request: dict) -> dict:
    metadata, last_added = _empty_table() | {"last-updated-ms": _now_ms()}, {}
    parts = (request["schema"], request.get("partition-spec"), request.get("write-order"))
    for (action, (field, _, _)), part in zip(ADDITIONS.items(), parts, strict=True):
        _apply({"action": action, field: part or {"fields": []}}, metadata, last_added)
    for action, (field, _, _) in CHOICES.items():
        _apply({"action": action, field: -1}, metadata, last_added)
    return metadata


def _begin_row_ids(metadata: dict) -> None:
    if metadata["format-version"] >= 3:
        metadata.setdefault("next-row-id", 0)


def _new_view(request: dict) -> dict:
    return {
        "view-uuid": str(uuid.uuid4()),
        "format-version": 1,
        "schemas": [request["schema"] | {"schema-id": 0}],
        "versions": [request["view-version"] | {"version-id": 1, "schema-id": 0}],
        "current-version-id": 1,
        "version-log": [{"version-id": 1, "timestamp-ms": _now_ms()}],
    }


def _holds(requirement: dict, metadata: dict) -> bool:
    if requirement["type"] == "assert-ref-snapshot-id":
        return metadata["refs"].get(requirement["ref"], {}).get("snapshot-id") == requirement.get("snapshot-id")
    given, kept = REQUIREMENTS[requirement["type"]]
    return requirement[given] == metadata.get(kept)


def _apply(update: dict, metadata: dict, last_added: dict[str, int]) -> None:
    match action := update["action"]:
        case _ if action in ADDITIONS:
            last_added[action] = _add(update, metadata)
        case _ if action in CHOICES:
            given, kept, addition = CHOICES[action]
            metadata[kept] = last_added[addition] if update[given] == -1 else update[given]
        case "assign-uuid":
            metadata["table-uuid"] = update["uuid"]
        case "upgrade-format-version":
            metadata["format-version"] = update["format-version"]
            _begin_row_ids(metadata)
        case "set-location":
            metadata["location"] = update["location"]
        case "set-properties":
            metadata["properties"] |= update["updates"]
        case "remove-properties":
            metadata["properties"] = {k: v for k, v in metadata["properties"].items() if k not in update["removals"]}
        case "add-snapshot":
            _add_snapshot(update["snapshot"], metadata)
        case "remove-snapshots":
            for name in ("snapshots", "snapshot-log"):
                metadata[name] = [it for it in metadata[name] if it["snapshot-id"] not in update["snapshot-ids"]]
        case "set-snapshot-ref":
            _set_ref(update, metadata)
        case "remove-snapshot-ref":
            metadata["refs"].pop(update["ref-name"], None)
        case _:
            raise RefusalError(400, "BadRequestException", f"This catalog does not know the update {action}")


def _add(update: dict, metadata: dict) -> int:
    """Returns the item's number, which is that of an equal one if there is any."""
    field, items, number = ADDITIONS[update["action"]]
    item, numbers = update[field], [other[number] for other in metadata[items]]
    for other in metadata[items]:
        if other["fields"] == item["fields"]:
            return other[number]
    metadata[items].append(item | {number: max(numbers, default=-1) + 1})
    if field == "schema":
        metadata["last-column-id"] = max(metadata["last-column-id"], *(column["id"] for column in item["fields"]))
    elif field == "spec":
        metadata["last-partition-id"] = max([metadata["last-partition-id"], *(f["field-id"] for f in item["fields"])])
    return metadata[items][-1][number]


def _add_snapshot(snapshot: dict, metadata: dict) -> None:
    is_there = any(other["snapshot-id"] == snapshot["snapshot-id"] for other in metadata["snapshots"])
    if is_there or snapshot["sequence-number"] <= metadata["last-sequence-number"]:
        raise RefusalError(400, "ValidationException", f"Cannot add the snapshot {snapshot['snapshot-id']}")
    if "next-row-id" in metadata:
        if snapshot["first-row-id"] < metadata["next-row-id"]:
            raise RefusalError(400, "ValidationException", "Cannot add a snapshot whose row ids are taken")
        metadata["next-row-id"] = snapshot["first-row-id"] + snapshot["added-rows"]
    metadata["snapshots"].append(snapshot)
    metadata["last-sequence-number"] = snapshot["sequence-number"]


def _set_ref(update: dict, metadata: dict) -> None:
    times = [s["timestamp-ms"] for s in metadata["snapshots"] if s["snapshot-id"] == update["snapshot-id"]]
    if not times:
        raise RefusalError(400, "ValidationException", f"Unknown snapshot {update['snapshot-id']}")
    metadata["refs"][update["ref-name"]] = {k: v for k, v in update.items() if k not in ("action", "ref-name")}
    if update["ref-name"] == "main":
        metadata["current-snapshot-id"] = update["snapshot-id"]
        metadata["snapshot-log"].append({"snapshot-id": update["snapshot-id"], "timestamp-ms": times[0]})
