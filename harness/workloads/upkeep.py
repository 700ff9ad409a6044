"""Tables that the cluster tends by itself, and what it has done to them."""

from ..clients.client import Client


def tended(age_ms: int | None = None, **more: object) -> str:
    """The properties that turn upkeep on, as `WITH (...)` and `SET PROPERTIES` take them."""
    properties = {"auto_upkeep": "true", **more}
    if age_ms is not None:
        properties["extra_properties"] = f"MAP(ARRAY['history.expire.max-snapshot-age-ms'], ARRAY['{age_ms}'])"
    return ", ".join(f"{name} = {value}" for name, value in properties.items())


def files_and_snapshots(client: Client, table: str) -> tuple[int, int]:
    """`table` has its catalog and schema. Delete files count too."""
    schema, name = table.rsplit(".", 1)
    counts = ", ".join(f'(SELECT count(*) FROM {schema}."{name}${kind}")' for kind in ("files", "snapshots"))
    [(files, snapshots)] = client.query(f"SELECT {counts}").rows
    return files, snapshots


def jobs(client: Client, schema: str = "") -> list[tuple[str, str]]:
    """The id and state of each recent job whose statement names the schema, oldest first."""
    own = f"\"user\" = 'holdfast-jobs' AND query LIKE '%{schema}%'"
    return client.query(f"SELECT query_id, state FROM system.runtime.queries WHERE {own} ORDER BY created").rows
