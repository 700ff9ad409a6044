"""Work that goes on beside a measurement."""

import threading
from typing import Self


class Background:
    """Runs `_run` on a thread for the length of a `with` block. It should wait only on `_stopped`."""

    def __enter__(self) -> Self:
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    def _run(self) -> None:
        raise NotImplementedError
