"""Programs that come as Go modules, built by the compiler that the tests of Trino's Go client use."""

import subprocess
import sys
from pathlib import Path

from .paths import CACHE, build_once
from .trino import tools

MODULES = {
    "helm": "helm.sh/helm/v4/cmd/helm@v4.3.2",
    "actionlint": "github.com/rhysd/actionlint/cmd/actionlint@v1.7.12",
    "fake-gcs-server": "github.com/fsouza/fake-gcs-server@v1.56.1",
}


def program(name: str) -> Path:
    def build(folder: Path) -> None:
        env = tools.environment(tools.install()) | {"GOBIN": str(folder)}
        go = [sys.executable, "-S", "-c", "import go; go.main()"]
        subprocess.run([*go, "install", "-ldflags=-s", MODULES[name]], env=env, check=True)

    return build_once(CACHE / f"{name}-{MODULES[name].partition('@')[2]}", build) / name
