"""Plays the whole corpus, each file on a cluster of its own, and counts what became of its queries."""

import multiprocessing
import shutil
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from ..cluster import Cluster
from .corpus import corpus_files
from .replay import Outcome, Replay

# The corpus's tables have a handful of rows. Each file is a task, nothing is broadcast, and shuffles have partitions.
SIZES = {"split_bytes": 1, "partition_bytes": 256, "broadcast_bytes": 0, "single_task_bytes": 0}
PROCESSES = 4


def replay_corpus(folder: Path, trino_url: str) -> list[Outcome]:
    files = sorted(corpus_files(), key=lambda path: -path.stat().st_size)
    folders = [folder / f"{number}-{path.stem}" for number, path in enumerate(files)]
    with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
        return [
            outcome for outcomes in pool.map(partial(replay_file, trino_url), files, folders) for outcome in outcomes
        ]


def replay_file(trino_url: str, path: Path, folder: Path) -> list[Outcome]:
    tables = folder / "tables"
    tables.mkdir(parents=True)
    with Cluster(folder, tables, coordinator=SIZES) as cluster:
        client = cluster.start(workers=2).client(patience=60)
        outcomes = list(Replay(client, tables, folder / "scratch", cluster.urls()[0], trino_url).play(path))
        assert all(node.alive for node in cluster.nodes), f"{path.name} took a node down"
    shutil.rmtree(folder)
    return outcomes


def summary(outcomes: list[Outcome]) -> str:
    counts = Counter((outcome.verdict, outcome.reason) for outcome in outcomes)
    return "\n".join(f"{count:6} {verdict}: {reason}" for (verdict, reason), count in sorted(counts.items()))
