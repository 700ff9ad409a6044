"""Tables that share files, in the ways that other engines offer."""

from collections.abc import Iterable
from pathlib import Path

from pyiceberg.table import Table

from harness.system.files import matches


def on_disk(url: str) -> Path:
    return Path(url.removeprefix("file:"))


def import_files(importer: Table, source: Table) -> None:
    """Gives `importer` the data files of `source` that it lacks, as `add_files` does."""
    known = {task.file.file_path for task in importer.scan().plan_files()}
    with importer.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        for task in source.scan().plan_files():
            if task.file.file_path not in known:
                append.append_data_file(task.file)


def needed_files(tables: Iterable[Table]) -> set[Path]:
    """Each table's metadata file, and all that its snapshots lead to."""
    urls = set()
    for table in tables:
        urls.add(table.metadata_location)
        urls.update(snapshot.manifest_list for snapshot in table.snapshots())
        manifests = {it.manifest_path: it for snapshot in table.snapshots() for it in snapshot.manifests(table.io)}
        urls.update(manifests)
        for manifest in manifests.values():
            urls.update(entry.data_file.file_path for entry in manifest.fetch_manifest_entry(table.io))
    return set(map(on_disk, urls))


def files_below(folder: Path) -> set[Path]:
    """The data files, manifests and manifest lists."""
    return {file for file in matches(folder, "**/[!._]*") if file.suffix in (".parquet", ".avro")}
