"""Another writer, which adds a file to tracking_events every few seconds while queries run."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from ..background import Background

INTERVAL_SECONDS = 5


class Writer(Background):
    """A snapshot holds at least the files `added` before the submit, and at most those `begun` by the acceptance.

    `tables` is a folder, or an s3:// URL with a client. The table is left as it was found.
    """

    def __init__(self, files: Sequence[Path], tables: str, s3_client: object = None):
        self.added = self.begun = 0
        self._files, self._place = files, urlsplit(f"{tables}/tracking_events")
        self._s3 = s3_client

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        for file in self._files[: self.begun]:
            if self._s3:
                self._s3.delete_object(Bucket=self._place.netloc, Key=self._key(file))
            else:
                Path(self._place.path, file.name).unlink(missing_ok=True)

    def _run(self) -> None:
        for file in self._files:
            if self._stopped.wait(INTERVAL_SECONDS):
                return
            self.begun += 1
            if self._s3:
                self._s3.put_object(Bucket=self._place.netloc, Key=self._key(file), Body=file.read_bytes())
            else:
                unlisted = shutil.copy(file, Path(self._place.path, f".{file.stem}"))
                Path(unlisted).rename(Path(self._place.path, file.name))
            self.added += 1

    def _key(self, file: Path) -> str:
        return f"{self._place.path.lstrip('/')}/{file.name}"
