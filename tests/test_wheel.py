"""The package of `make wheel`, installed as a user would: from the file, with no Rust and nothing of this checkout."""

import json
import os
import re
import subprocess
import sys
import venv

from harness import paths
from harness.system.process import Process
from harness.trino.tools import TOOLS

SCRIPT = """
import holdfast, sys
query = holdfast.connect(sys.argv[1]).sql(
    "SELECT r_name, count(*) AS n, sum(n_nationkey * 0.5) AS d, max(current_timestamp) AS t"
    " FROM nation JOIN region ON n_regionkey = r_regionkey WHERE r_regionkey = ? GROUP BY 1", [4])
print(holdfast.__file__.startswith(sys.prefix), *query.to_pandas().iloc[0, :3], *query.to_polars().row(0)[:3])
"""


def test_pip_installs_a_cluster_and_its_client(tmp_path, tpch):
    quiet = ["--quiet", "--disable-pip-version-check"]
    build = [sys.executable, "-m", "pip", "wheel", *quiet, "--no-deps", "--wheel-dir", tmp_path, paths.ROOT / "python"]
    subprocess.run(build, env=os.environ | {"WHEEL_BINARY": str(paths.BINARY)}, check=True)
    [wheel] = tmp_path.glob("*.whl")
    version = subprocess.check_output([paths.BINARY, "--version"], text=True).split()[1]
    assert re.fullmatch(rf"holdfast-{version}-py3-none-manylinux_2_\d+_\w+\.whl", wheel.name)

    venv.create(tmp_path / "venv", with_pip=True)
    programs = tmp_path / "venv/bin"
    pins = [
        "--constraint",
        paths.ROOT / "requirements.txt",
        re.search("polars==.*", (TOOLS / "requirements.txt").read_text())[0],
    ]
    subprocess.run([programs / "pip", "install", *quiet, "--no-compile", *pins, f"{wheel}[pandas,polars]"], check=True)
    assert (programs / "holdfast").stat().st_size < paths.BINARY.stat().st_size

    words = [programs / "holdfast", "up", "--dir", tmp_path / "up", "--tables", tpch, "--port", 0, "--workers", 1]
    cluster = Process(words, tmp_path / "up.log")
    try:
        cluster.wait_for((tmp_path / "up/cluster.json").exists, "the cluster was ready")
        nodes = json.loads((tmp_path / "up/cluster.json").read_text())["nodes"]
        url = next(node["url"] for node in nodes if node["role"] == "coordinator")
        printed = subprocess.check_output([programs / "python", "-I", "-c", SCRIPT, url], text=True, timeout=300)
    finally:
        cluster.stop()
    assert printed == "True MIDDLE EAST 5 29.0 MIDDLE EAST 5 29.0\n"
