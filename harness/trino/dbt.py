"""dbt with its Trino adapter, as they are published, and the project in tests/clients/tools/dbt."""

import json
import os
import shutil
import subprocess
import sys
import zlib
from pathlib import Path

from ..paths import CACHE, ROOT, build_once

PROJECT = ROOT / "tests/clients/tools/dbt"


def install() -> Path:
    def build(folder: Path) -> None:
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--disable-pip-version-check"]
        subprocess.run([*pip, "--root-user-action=ignore", "--target", folder, "-r", requirements], check=True)

    requirements = PROJECT / "requirements.txt"
    return build_once(CACHE / f"dbt-{zlib.crc32(requirements.read_bytes()):08x}", build)


class Dbt:
    def __init__(self, folder: Path, url: str, catalog: str, schema: str):
        self._folder = shutil.copytree(PROJECT, folder)
        target = {"PORT": url.rsplit(":", 1)[1], "CATALOG": catalog, "SCHEMA": schema}
        self._env = os.environ | target | {"PYTHONPATH": str(install())}

    def run(self, *arguments: str, **variables: object) -> None:
        command = [sys.executable, "-S", "-c", "from dbt.cli.main import cli; cli()", *arguments]
        command += ["--no-version-check", "--vars", json.dumps(variables)]
        done = subprocess.run(command, cwd=self._folder, env=self._env, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout[-6000:] + done.stderr[-3000:]

    def artifact(self, name: str) -> dict:
        return json.loads((self._folder / "target" / name).read_text())
