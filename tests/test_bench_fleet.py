"""The rig for large fleets, with one machine in every job."""

import json
import subprocess
import sys
import time

from bench.fleet.layout import Layout
from bench.fleet.report import read_lines
from harness import paths

HERE = "127.0.9.1"


def test_a_phase_plays_its_faults_and_the_report_tells_a_wrong_answer(tmp_path):
    results, layout = tmp_path / "results", tmp_path / "layout.json"
    folders = (str(tmp_path / name) for name in ("kit", "run", "results"))
    Layout(HERE, HERE, [HERE, HERE], [HERE], [HERE], *folders, bind=HERE, copies=2).write(layout)

    def bench(*words):
        command = [sys.executable, "-m", "bench", *words, "--out", tmp_path / "report"]
        return subprocess.run(command, cwd=paths.ROOT).returncode

    def machine(words):
        # Without site-packages, as on the machines of a fleet.
        command = [sys.executable, "-S", "-m", "bench.fleet", layout, HERE, *words.split()]
        subprocess.run(command, cwd=paths.ROOT, check=True)

    assert bench("fleet-kit", tmp_path / "kit") == 0
    try:
        machine("up")
        machine("workers 3")
        load = "--tiles 1 --burst 3@0 --large totals --copies 2"
        faults = "--fault vanish:worker:1@1 --fault notice:coordinator:1@2"
        machine(f"phase one --start-at {time.time() + 10} --seconds 5 --each 3 {load} {faults}")
    finally:
        machine("down")

    [played], [records] = read_lines(results, "faults-*"), read_lines(results, "load-*")
    assert sorted((fault["kind"], fault["role"]) for fault in played) == [
        ("notice", "coordinator"),
        ("vanish", "worker"),
    ]
    assert {record["kind"] for record in records if "rows" in record} == {"tile", "burst", "totals"}
    assert bench("fleet-report", results) == 0

    totals = next(record for record in records if record["kind"] == "totals" and "rows" in record)
    totals["rows"][0][2] += 1
    (results / "load-planted.jsonl").write_text(json.dumps(totals) + "\n")
    assert bench("fleet-report", results) == 1
