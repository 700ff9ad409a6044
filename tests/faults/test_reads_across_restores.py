"""A query that was live in a backup has other pages after the restore. Our clients join no pages of both runs."""

import itertools
import subprocess
from collections.abc import Iterator

import pytest

import holdfast
from harness import paths
from harness.services.gateway import Answer, Gateway
from harness.system.process import free_port
from tests.faults.test_mistakes import kill_all
from tests.faults.test_restores import restore_and_adopt, stop_and_back_up

# A page is larger than a pipe, and there are more pages than the Python client fetches ahead.
ROWS, PAGE_ROWS = 400_000, 20_000


def by_python(url: str) -> Iterator[int]:
    for page in holdfast.connect(url).attach("q").pages():
        yield from page["n"].to_pylist()


def by_shell(url: str) -> Iterator[int]:
    words = [paths.BINARY, "attach", "q", "--url", url, "--format", "csv"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as shell:
        yield from (int(line) for line in shell.stdout if line[0].isdigit())
        complaint = shell.stderr.read()
    if shell.returncode:
        raise holdfast.Error(complaint)


@pytest.mark.parametrize("is_restored", [True, False], ids=["restore", "restart"])
def test_a_read_fails_across_a_restore_and_goes_on_across_a_restart(
    is_restored, new_cluster, tables, write_table, tmp_path
):
    write_table("t", f"SELECT range AS n FROM range({ROWS})", 5_000)
    cluster, port = new_cluster(tables, coordinator={"split_bytes": "16KiB", "single_task_bytes": 0}), free_port()
    cluster.start(1, 0).client().submit("TABLE t", id="q", page_rows=PAGE_ROWS)
    stop_and_back_up(cluster, tmp_path / "backup")
    url = cluster.add_coordinator(port=port).url
    cluster.start(0, 2).client().wait_ended("q")
    reads = [(list(itertools.islice(rest, 10)), rest) for rest in (by_python(url), by_shell(url))]

    kill_all(cluster)
    if is_restored:
        restore_and_adopt(cluster, tmp_path / "backup")
    cluster.add_coordinator(port=port)
    cluster.start(0, 2)

    for first, rest in reads:
        if is_restored:
            with pytest.raises(holdfast.Error, match="OUTPUT_LOST: the cluster was restored"):
                list(rest)
        else:
            assert sorted([*first, *rest]) == list(range(ROWS))
    assert sorted(by_python(url)) == list(range(ROWS))


def test_a_restored_cluster_takes_no_acknowledgement_of_its_originals_pages(new_cluster, tables, write_table, tmp_path):
    write_table("t", f"SELECT range AS n FROM range({ROWS})", 5_000)
    cluster, port = new_cluster(tables), free_port()
    cluster.start(1, 0).client().submit("TABLE t", id="q", page_rows=PAGE_ROWS)
    stop_and_back_up(cluster, tmp_path / "backup")
    url = cluster.add_coordinator(port=port).url
    cluster.start(0, 2).client().wait_ended("q")
    next((query := holdfast.connect(url).attach("q")).pages())
    next(shell := by_shell(url))

    kill_all(cluster)
    restore_and_adopt(cluster, tmp_path / "backup")
    cluster.add_coordinator(port=port)
    cluster.start(0, 2).client().wait_ended("q")

    for go_on in (lambda: query.acknowledge(0), lambda: list(shell)):
        with pytest.raises(holdfast.Error, match="OUTPUT_LOST: the cluster was restored"):
            go_on()
        assert cluster.client().status("q")["acknowledged"] is None
    assert sum(page.num_rows for page in query.pages()) == ROWS
    query.acknowledge(0)
    assert cluster.client().status("q")["acknowledged"] == 0


def test_the_shell_takes_no_missing_page_for_the_end_of_a_result(new_cluster, tables):
    """As when a read began on a release that does not name its cluster, and the restored result has fewer pages."""
    cluster = new_cluster(tables).start(1, 1)
    cluster.client().query("SELECT value AS n FROM range(10)", id="q", page_rows=2)
    with Gateway(cluster.urls()[0]) as gateway:
        refusal = b'{"error": {"code": "PAGE_OUT_OF_RANGE", "message": "no such page", "retryable": false}}'
        gateway.on(r"^GET \S*/pages/1", lambda _: Answer(416, refusal))
        with pytest.raises(holdfast.Error, match="PAGE_OUT_OF_RANGE"):
            list(by_shell(gateway.url))
