"""Keys that are pressed while `holdfast sql` is busy."""

import signal
import subprocess

from harness import paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.terminal import Terminal


def test_statements_that_are_typed_ahead_all_run(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch).start(1, 0)

    def submitted() -> list[str]:
        return sorted(query["sql"] for query in cluster.client().request("GET", "/v1/queries").json()["queries"])

    # Together they are longer than one read of the terminal.
    first, *ahead = [f"SELECT {number} + max(random(n_nationkey + 1)) FROM nation" for number in range(10, 40)]
    words = [str(paths.BINARY), "sql", "--url", cluster.urls()[0], "--history", str(tmp_path / "history")]
    with Terminal(words) as shell:
        shell.expect("holdfast> ")
        shell.type(f"{first};\n")
        wait_until(submitted, "the first statement")
        shell.type("".join(f"{sql};\n" for sql in ahead))
        cluster.add_worker()
        shell.type("VALUES 'the ' || 'end';\n")
        shell.expect("the end")
    assert submitted() == [first, *ahead, "VALUES 'the ' || 'end'"]


def test_ctrl_c_cancels_though_the_pipe_breaks_too(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE).start(1, 1)
    script = "SET SESSION result_max_unread_size = '1MB'; TABLE lineitem"
    words = ["env", "--default-signal", paths.BINARY, "sql", "--url", cluster.urls()[0], "--format", "csv"]
    with subprocess.Popen([*words, "-c", script], stdout=subprocess.PIPE) as shell:
        # The first page is larger than the pipe, so the shell is stuck in it.
        assert shell.stdout.read(20_000)
        shell.send_signal(signal.SIGINT)
        shell.stdout.close()
    [query] = cluster.client().request("GET", "/v1/queries").json()["queries"]
    assert (query["state"], shell.returncode) == ("cancelled", 130)
