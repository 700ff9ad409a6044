"""Programs that come as Go modules, built by the compiler that the tests of Trino's Go client use.

python -m harness.go NAME... links them beside this Python, where `paths.tool` finds them.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from .paths import CACHE, build_once
from .trino import tools

# The Helm chart ships this version too.
ETCD_VERSION = "v3.6.18"
MODULES = {
    "helm": "helm.sh/helm/v4/cmd/helm@v4.3.2",
    "actionlint": "github.com/rhysd/actionlint/cmd/actionlint@v1.7.12",
    "fake-gcs-server": "github.com/fsouza/fake-gcs-server@v1.56.1",
    "etcd": f"go.etcd.io/etcd/server/v3@{ETCD_VERSION}",
    "etcdctl": f"go.etcd.io/etcd/etcdctl/v3@{ETCD_VERSION}",
    "etcdutl": f"go.etcd.io/etcd/etcdutl/v3@{ETCD_VERSION}",
}


def run(*words: object, cwd: str | None = None) -> None:
    """Runs the `go` command."""
    command = [sys.executable, "-S", "-c", "import go; go.main()", *map(str, words)]
    subprocess.run(command, cwd=cwd, env=tools.environment(tools.install()), check=True)


def program(name: str) -> Path:
    package, _, version = MODULES[name].partition("@")

    def build(folder: Path) -> None:
        # `go install` refuses modules that replace others, as etcd's do. So each is built as an empty one's dependency.
        steps = (
            ["mod", "init", "tool"],
            ["get", MODULES[name]],
            ["build", "-ldflags=-s", "-o", f"{folder}/{name}", package],
        )
        with tempfile.TemporaryDirectory() as module:
            for words in steps:
                run(*words, cwd=module)

    return build_once(CACHE / f"{name}-{version}", build) / name


if __name__ == "__main__":
    for name in sys.argv[1:]:
        link = Path(sys.executable).with_name(name)
        if link.resolve() != program(name).resolve():
            link.unlink(missing_ok=True)
            link.symlink_to(os.path.relpath(program(name).resolve(), link.parent.resolve()))
