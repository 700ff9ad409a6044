"""What the clients sent and got back: one line for each request, and the rows of each distinct page."""

import hashlib
import json
import sqlite3
import threading
import zlib
from pathlib import Path

from check.journal import Journal

EVENTS_FILE = "record.jsonl"


class Pages:
    """Rows by their digest. Events hold only the digest, so a page that is read again takes no more room."""

    def __init__(self, out: Path):
        self._lock = threading.Lock()
        self._db = sqlite3.connect(out / "pages.sqlite", check_same_thread=False, isolation_level=None)
        self._db.execute("PRAGMA synchronous = OFF")
        self._db.execute("PRAGMA journal_mode = OFF")
        self._db.execute("CREATE TABLE IF NOT EXISTS pages (digest TEXT PRIMARY KEY, rows BLOB)")

    def put(self, rows: list) -> str:
        text = json.dumps(rows, separators=(",", ":")).encode()
        digest, packed = hashlib.sha256(text).hexdigest()[:20], zlib.compress(text, 1)
        with self._lock:
            self._db.execute("INSERT OR IGNORE INTO pages VALUES (?, ?)", (digest, packed))
        return digest

    def get(self, digest: str) -> list[tuple]:
        with self._lock:
            (packed,) = self._db.execute("SELECT rows FROM pages WHERE digest = ?", (digest,)).fetchone()
        return [tuple(row) for row in json.loads(zlib.decompress(packed))]


class Record(Journal):
    def __init__(self, out: Path):
        super().__init__(out / EVENTS_FILE)
        self.pages = Pages(out)
