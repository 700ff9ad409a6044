"""Nobody waits out a request's whole timeout on a coordinator that has gone silent, if there is another."""

import subprocess
import threading

import holdfast
from harness import paths, wait_until

SQL = "SELECT count(*) FROM nation"


def test_the_shell_moves_on_from_a_silent_coordinator(new_cluster, tpch):
    cluster = new_cluster(tpch).start(2, 1)
    urls = ",".join(cluster.urls())
    cluster.coordinators[0].vanish()

    # A request is given 8 s, so a shell that waited for one could not end in time.
    command = [paths.BINARY, "sql", "--url", urls, "--format", "csv", "--command", SQL]
    done = subprocess.run(command, capture_output=True, text=True, timeout=7.9)

    assert done.stdout.split()[-1] == "25"


def test_the_python_client_moves_on_from_a_silent_coordinator(new_cluster, tpch, monkeypatch):
    monkeypatch.setattr(holdfast.transport, "FIRST_TIMEOUT_SECONDS", 3600)
    cluster = new_cluster(tpch).start(2, 1)
    with holdfast.connect(cluster.urls()) as connection:
        cluster.coordinators[0].vanish()
        rows = []
        threading.Thread(target=lambda: rows.extend(connection.cursor().execute(SQL).fetchall()), daemon=True).start()

        assert wait_until(lambda: rows, "the answer") == [(25,)]
