"""python -m harness.prepare: fetches and generates now what the tests would otherwise wait for on first use."""

from concurrent.futures import ThreadPoolExecutor

from . import go
from .services import iceberg_rest, oidc
from .sqllogic.corpus import corpus_files
from .tables import tpc
from .trino import server, tools

STEPS = [
    server.home,
    tools.install,
    iceberg_rest.jars,
    oidc.install,
    lambda: [go.program(name) for name in go.MODULES],
    corpus_files,
    lambda: tpc.queries("tpch"),
    lambda: tpc.tables("tpch", 1),
    lambda: tpc.scattered_tables("tpch", 0.1),
    lambda: tpc.scattered_tables("tpcds", 1),
]

if __name__ == "__main__":
    with ThreadPoolExecutor(len(STEPS)) as pool:
        for step in [pool.submit(step) for step in STEPS]:
            step.result()
