"""Java libraries from Maven, each set in a folder of its own."""

import subprocess
import zlib
from collections.abc import Sequence
from pathlib import Path

from .paths import CACHE, build_once


def jars(name: str, artifacts: Sequence[str], *, alone: Sequence[str] = (), without: Sequence[str] = ()) -> Path:
    """The folder with `artifacts` and what they depend on, but for those in `without`, and with those in `alone`.

    An artifact is GROUP:NAME:VERSION[:CLASSIFIER], and an exclusion GROUP:NAME, where either may be *.
    """
    dependencies = [_dependency(artifact, without) for artifact in artifacts]
    dependencies += [_dependency(artifact, ["*:*"]) for artifact in alone]
    project = _elements(modelVersion="4.0.0", groupId="holdfast", artifactId=name, version="1")
    pom = f"<project>{project}<dependencies>{''.join(dependencies)}</dependencies></project>"

    def build(folder: Path) -> None:
        (folder / "pom.xml").write_text(pom)
        copy = ["dependency:copy-dependencies", f"-DoutputDirectory={folder}", "-DincludeScope=runtime"]
        subprocess.run(["mvn", "--quiet", "--batch-mode", *copy], cwd=folder, check=True)

    return build_once(CACHE / f"{name}-{zlib.crc32(pom.encode()):08x}", build)


def _dependency(artifact: str, without: Sequence[str]) -> str:
    def coordinates(text: str) -> str:
        return _elements(**dict(zip(("groupId", "artifactId", "version", "classifier"), text.split(":"), strict=False)))

    exclusions = "".join(_elements(exclusion=coordinates(excluded)) for excluded in without)
    return _elements(dependency=coordinates(artifact) + _elements(exclusions=exclusions))


def _elements(**contents: str) -> str:
    return "".join(f"<{tag}>{text}</{tag}>" for tag, text in contents.items())
