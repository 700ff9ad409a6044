"""Keys that are pressed while `holdfast sql` is busy."""

import signal
import subprocess
from pathlib import Path

from harness import Cluster, paths, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.terminal import Terminal


def submitted(cluster: Cluster) -> list[str]:
    return sorted(query["sql"] for query in cluster.client().request("GET", "/v1/queries").json()["queries"])


def shell_of(cluster: Cluster, folder: Path) -> Terminal:
    return Terminal([str(paths.BINARY), "sql", "--url", cluster.urls()[0], "--history", str(folder / "history")])


def test_statements_that_are_typed_ahead_all_run(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch).start(1, 0)

    # Together they are longer than one read of the terminal.
    first, *ahead = [f"SELECT {number} + max(random(n_nationkey + 1)) FROM nation" for number in range(10, 40)]
    with shell_of(cluster, tmp_path) as shell:
        shell.expect("holdfast> ")
        shell.type(f"{first};\n")
        wait_until(lambda: submitted(cluster), "the first statement")
        shell.type("".join(f"{sql};\n" for sql in ahead))
        cluster.add_worker()
        shell.type("VALUES 'the ' || 'end';\n")
        shell.expect("the end")
    assert submitted(cluster) == [first, *ahead, "VALUES 'the ' || 'end'"]


def test_a_paste_that_is_not_bracketed_keeps_the_tabs_of_its_strings(new_cluster, tpch, tmp_path):
    cluster, sql = new_cluster(tpch).start(1, 1), "VALUES -- it's\n\t\t'a\tb'"
    with shell_of(cluster, tmp_path) as shell:
        shell.expect("holdfast> ")
        shell.type(f"{sql};\n")
        shell.expect("1 row in")
    assert submitted(cluster) == [sql]


def test_a_paste_may_begin_with_commands(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch).start(1, 1)
    with shell_of(cluster, tmp_path) as shell:
        shell.expect("holdfast> ")
        shell.type("\x1b[200~\\format csv\r\\limit 0\rVALUES (1 + 1, 2 + 2);\x1b[201~\rVALUES 'the ' || 'end';\r")
        assert b"2,4" in shell.expect("(?s)^.*the end")[0]
    assert submitted(cluster) == ["VALUES 'the ' || 'end'", "VALUES (1 + 1, 2 + 2)"]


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


def test_ctrl_c_takes_back_what_was_typed_ahead(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch).start(1, 0)
    with shell_of(cluster, tmp_path) as shell:
        shell.expect("holdfast> ")
        shell.type("TABLE nation;\nTABLE region;\n")
        wait_until(lambda: submitted(cluster), "the first statement")
        shell.type("\x03")
        shell.expect("Cancelled")
        cluster.add_worker()
        shell.type("VALUES 'the ' || 'end';\n")
        shell.expect("the end")
    assert submitted(cluster) == ["TABLE nation", "VALUES 'the ' || 'end'"]
