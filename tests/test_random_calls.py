"""Every function, operator and cast gives a real Trino's answers for edge values.

`python -m harness.random_calls --seed N` makes the same check with other values.
"""

import functools
import os
from concurrent.futures import ProcessPoolExecutor

import pytest

from harness.random_calls.calls import calls
from harness.random_calls.check import differences
from harness.trino.answers import Endpoint

SEED = 1
# Summer time makes some local times happen twice, and others never.
ZONE = "America/New_York"


@pytest.mark.xdist_group("trino")
def test_calls_with_edge_values_have_trinos_answers(new_cluster, trino_url, tmp_path):
    (tmp_path / "tables").mkdir()
    cluster = new_cluster(tmp_path / "tables").start(workers=1)
    holdfast, trino = Endpoint(cluster.urls()[0], zone=ZONE), Endpoint(trino_url, zone=ZONE)
    chosen = calls(holdfast, trino, SEED)
    assert len(chosen) > 1500
    with ProcessPoolExecutor(min(4, os.cpu_count())) as pool:
        found = pool.map(functools.partial(differences, holdfast=holdfast, trino=trino), chosen)
        wrong = [each[0] for each in found if each]
    assert not wrong, "\n".join(wrong)
