"""Puts a stripped copy of the engine's binary in the wheel, and tags the wheel with the systems that can run it."""

import os
import platform
import re
import subprocess
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class AddBinary(BuildHookInterface):
    def initialize(self, version: str, build_data: dict) -> None:
        binary = os.environ.get("WHEEL_BINARY", Path(self.root, "../target/dist/holdfast"))
        self._scratch = tempfile.TemporaryDirectory()
        stripped = Path(self._scratch.name, "holdfast")
        subprocess.run(["strip", "-o", stripped, binary], check=True)
        needs = subprocess.check_output(["readelf", "--version-info", stripped], text=True)
        needs = needs.replace("GLIBC_ABI_DT_RELR", "GLIBC_2.36")
        glibc = max(map(int, re.findall(r"GLIBC_2\.(\d+)", needs)))
        build_data["shared_scripts"][str(stripped)] = "holdfast"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-manylinux_2_{glibc}_{platform.machine()}"

    def finalize(self, version: str, build_data: dict, artifact_path: str) -> None:
        self._scratch.cleanup()
