"""The README's commands, word for word but for the port and the folders, and then the examples of writes.

test_demo.py has `make demo`.
"""

import os
import re
import shlex
import subprocess
import sys

from harness import paths
from harness.system.process import Process, free_port

WRITTEN = "SELECT sum(quantity) FROM local.reports.daily"


def test_a_newcomer_can_follow_the_readme(tmp_path):
    port = free_port()
    text = (paths.ROOT / "README.md").read_text().replace("8080", str(port)).replace("/tmp/holdfast", f"{tmp_path}/up")
    blocks = re.findall(r"```(sh|python)\n(.*?)```", text.replace("target/release/holdfast", str(paths.BINARY)), re.S)
    demo, sample, up, *rest = blocks
    assert demo == ("sh", "make demo\n")
    env = {"HOME": str(tmp_path), "HOLDFAST_PORT": str(port), "HOLDFAST_URL": f"127.0.0.1:{port}", "no_proxy": "*"}

    def run(language: str, code: str) -> str:
        command = ["bash", "-ec", code] if language == "sh" else [sys.executable, "-c", code]
        return subprocess.check_output(command, env=os.environ | env, input="SHOW TABLES;", text=True, timeout=300)

    run(*sample)
    cluster = Process(["bash", "-c", f"exec {up[1]}"], tmp_path / "up.log", env=env)
    try:
        cluster.wait_for(lambda: re.search("tables .*shipments", cluster.log.read_text()), "the tables were listed")
        shell, pandas, curl = (run(*block) for block in rest)
        writes = "".join(re.findall(r"```sql\n(.*?)```", (paths.ROOT / "docs/writes.md").read_text(), re.S))
        days = run("sh", shlex.join([str(paths.BINARY), "sql", "--format", "csv", "-c", f"{writes} {WRITTEN}"]))
    finally:
        cluster.stop()
    assert "│ shipments " in shell and "\n6001215\n" in shell
    assert "l_shipmode" in pandas and "[[6001215]]" in curl
    assert days.endswith("\n6001215\n")
