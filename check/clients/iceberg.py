"""Iceberg tables, written by PyIceberg. Its files are made on a local disk, and a commit is their upload."""

from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import EqualTo
from pyiceberg.io.pyarrow import PyArrowFileIO

from check.plan import BUCKET

ROOT = f"s3://{BUCKET}/"


class StagingIO(PyArrowFileIO):
    """Keeps what belongs in the bucket in a local folder, while the metadata names its place in the bucket."""

    def new_input(self, location: str):
        return self._staged(super().new_input, location)

    def new_output(self, location: str):
        return self._staged(super().new_output, location)

    def _staged(self, open_file, location: str):
        file = open_file(location.replace(ROOT, self.properties["staging"] + "/"))
        file._location = location
        return file


class IcebergTable:
    def __init__(self, folder: Path, name: str, schema: pa.Schema):
        self._staging = folder / name
        self._taken: set[Path] = set()
        for part in ("data", "metadata"):
            (self._staging / "tables" / name / part).mkdir(parents=True)
        properties = {"py-io-impl": f"{__name__}.StagingIO", "staging": str(self._staging)}
        catalog = SqlCatalog(name, uri=f"sqlite:///{self._staging}.db", **properties)
        catalog.create_namespace("default")
        self._table = catalog.create_table(f"default.{name}", schema, location=f"{ROOT}tables/{name}")

    def commit(self, add: pa.Table | None, remove: int | None) -> dict[str, bytes]:
        """Adds a batch, removes one, or both at once. Returns the new files, with the metadata last."""
        with self._table.transaction() as transaction:
            if remove is not None:
                transaction.delete(EqualTo("batch", remove))
            if add is not None:
                transaction.append(add)
        new = {path for path in self._staging.rglob("*") if path.is_file()} - self._taken
        self._taken |= new
        ordered = sorted(new, key=lambda path: (path.name.endswith(".metadata.json"), path.name))
        return {str(path.relative_to(self._staging)): path.read_bytes() for path in ordered}
