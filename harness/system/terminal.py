"""A program on a terminal of its own, so that keys such as Ctrl-C mean what they do to a person."""

import os
import re
import select
import subprocess
import termios
from typing import Self

from .process import wait_until


class Terminal:
    def __init__(self, words: list[str]):
        self._screen, keyboard = os.openpty()
        termios.tcsetwinsize(keyboard, (40, 120))
        streams = dict.fromkeys(["stdin", "stdout", "stderr"], keyboard)
        # Tests that were started in the background ignore SIGINT, and would pass that on.
        command = ["env", "--default-signal", "setsid", "--ctty", *words]
        self.process = subprocess.Popen(command, env=os.environ | {"TERM": "xterm"}, **streams)
        self._keyboard, self._unread = keyboard, b""

    def type(self, keys: str) -> None:
        os.write(self._screen, keys.encode())

    def expect(self, pattern: str) -> re.Match:
        """Reads up to the end of the first match."""

        def probe() -> re.Match | None:
            while select.select([self._screen], [], [], 0)[0]:
                self._unread += os.read(self._screen, 1 << 16)
            return re.search(pattern.encode(), self._unread)

        try:
            match = wait_until(probe, pattern)
        except TimeoutError:
            raise TimeoutError(f"no {pattern!r} in {self._unread[-2000:]!r}") from None
        self._unread = self._unread[match.end() :]
        return match

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        os.close(self._screen)
        os.close(self._keyboard)
