"""The rig for large fleets, with one machine in every job."""

import itertools
import json
import pickle
import subprocess
import sys
import time
from dataclasses import replace

from bench import churn
from bench.fleet.layout import Layout
from bench.fleet.report import read_lines
from bench.record import load_records
from harness import paths

HERE = "127.0.9.1"


def bench(folder, *words):
    command = [sys.executable, "-m", "bench", *words, "--out", folder / "report"]
    return subprocess.run(command, cwd=paths.ROOT).returncode


def machine(layout, name, words):
    # Without site-packages, as on the machines of a fleet.
    command = [sys.executable, "-S", "-m", "bench.fleet", layout, name, *words.split()]
    subprocess.run(command, cwd=paths.ROOT, check=True)


def test_a_phase_plays_its_faults_and_the_report_tells_a_wrong_answer(tmp_path):
    results, layout = tmp_path / "results", tmp_path / "layout.json"
    folders = (str(tmp_path / name) for name in ("kit", "run", "results"))
    Layout(HERE, HERE, [HERE, HERE], [HERE], [HERE], *folders, bind=HERE, copies=2).write(layout)

    assert bench(tmp_path, "fleet-kit", tmp_path / "kit") == 0
    try:
        machine(layout, HERE, "up")
        machine(layout, HERE, "workers 3")
        load = "--tiles 1 --burst 3@0 --large totals --copies 2"
        faults = "--fault vanish:worker:1@1 --fault notice:coordinator:1@2"
        machine(layout, HERE, f"phase one --start-at {time.time() + 10} --seconds 5 --each 3 {load} {faults}")
    finally:
        machine(layout, HERE, "down")

    [played], [records] = read_lines(results, "faults-*"), read_lines(results, "load-*")
    assert sorted((fault["kind"], fault["role"]) for fault in played) == [
        ("notice", "coordinator"),
        ("vanish", "worker"),
    ]
    assert {record["kind"] for record in records if "rows" in record} == {"tile", "burst", "totals"}
    assert bench(tmp_path, "fleet-report", results) == 0

    totals = next(record for record in records if record["kind"] == "totals" and "rows" in record)
    totals["rows"][0][2] += 1
    (results / "load-planted.jsonl").write_text(json.dumps(totals) + "\n")
    assert bench(tmp_path, "fleet-report", results) == 1


def test_the_largest_query_is_set_beside_its_calm_round_and_checked(tmp_path):
    here, results, layout = "127.0.9.2", tmp_path / "results", tmp_path / "layout.json"
    folders = (str(tmp_path / name) for name in ("kit", "run", "results"))
    Layout(here, here, [here], [here], [here], *folders, bind=here, copies=4, stores=[here]).write(layout)

    assert bench(tmp_path, "fleet-kit", tmp_path / "kit", "--largest", "0.01") == 0
    try:
        machine(layout, here, "up")
        machine(layout, here, "workers 4")
        for name, more in (("calm", "--largest 2"), ("slow", "--largest 2 3 --slow-workers")):
            machine(layout, here, f"phase {name} --start-at {time.time() + 5} --seconds 600 --each 4 --copies 3 {more}")
    finally:
        machine(layout, here, "down")

    assert bench(tmp_path, "fleet-report", results) == 0
    calm, slow = json.loads((tmp_path / "report" / "measurements.json").read_text())
    assert (calm["answer"], slow["answer"], slow["faults of workers"]) == ("right", "right", "1 crawl, 1 throttle")
    assert slow["when calm"] >= calm["seconds"]

    [[*progress, run]] = read_lines(results, "largest-slow.jsonl")
    run["rows"][-1][2] += 1
    (results / "largest-slow.jsonl").write_text("".join(json.dumps(line) + "\n" for line in (*progress, run)))
    assert bench(tmp_path, "fleet-report", results) == 1


def test_the_mix_meets_a_loss_and_a_slow_worker_and_counts_only_once_its_answers_are_checked(tmp_path):
    here, results, layout = "127.0.9.3", tmp_path / "results", tmp_path / "layout.json"
    folders = (str(tmp_path / name) for name in ("kit", "run", "results"))
    Layout(here, here, [here], [here], [here], *folders, bind=here, copies=0, tables="s3://run/lake").write(layout)

    def step(words):
        return bench(tmp_path, "fleet-mix", layout, here, *words.split())

    def loses_a_worker_at_once(seed):
        return [it.kind for it in churn.schedule("harsh", churn.Span(2, 0, 1), seed)] == ["vanish"]

    seed = next(filter(loses_a_worker_at_once, itertools.count()))
    assert bench(tmp_path, "fleet-kit", tmp_path / "kit", "--no-tables") == 0
    assert step("tables --scale 0.02") == 0
    try:
        machine(layout, here, "up")
        machine(layout, here, "workers 3")
        load = "--rate 2 --duration 6 --warm-seconds 0 --rounds 0 --grace 600"
        assert step(f"run --each 3 --profile harsh --seed {seed} {load}") == 0
    finally:
        machine(layout, here, "down")

    [record] = load_records([results])
    assert sorted(fault["kind"] for fault in record.faults) == ["crawl", "vanish"]
    assert bench(tmp_path, "fleet-mix-report", results) == 1

    [saved], [kept] = results.glob("*/*.record.json"), results.glob("*/answers.pickle")
    unchecked, answers = saved.read_bytes(), pickle.loads(kept.read_bytes())
    assert len(answers) == len(record.outcomes)
    assert (step("check"), bench(tmp_path, "fleet-mix-report", results)) == (0, 0)

    long = next(answer for answer in answers if answer.query.kind == "long")
    saved.write_bytes(unchecked)
    kept.write_bytes(pickle.dumps([replace(long, value=long.value[1:])]))
    assert step("check") == 1
