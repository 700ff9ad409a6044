"""Lets DuckDB read from S3. Its own extension for that is not in a package registry for our release."""

import os
import threading

import pyarrow as pa
import pyarrow.fs
from fsspec.implementations.arrow import ArrowFSWrapper


class S3Files(ArrowFSWrapper):
    def __init__(self):
        super().__init__(pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], request_timeout=60))

    def _open(self, path: str, *_: object, **__: object) -> "_SharedFile":
        return _SharedFile(self.fs.open_input_file(path))


class _SharedFile(threading.local):
    """DuckDB's threads seek and read in one file at once, so each has a position of its own."""

    def __init__(self, file: pa.NativeFile):
        self._file, self._position = file, 0

    def seek(self, position: int) -> None:
        self._position = position

    def tell(self) -> int:
        return self._position

    def read(self, length: int) -> bytes:
        read = self._file.read_at(length, self._position)
        self._position += len(read)
        return read

    def close(self) -> None:
        self._file.close()
