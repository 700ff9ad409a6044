"""python -m harness.prepare: fetches and generates now what the tests would otherwise wait for on first use."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import go
from .kubernetes import control_plane
from .services import emulators, hive_metastore, iceberg_rest, oidc
from .sqllogic.corpus import corpus_files
from .tables import spark, tpc
from .trino import dbt, server, tools

STEPS = [
    server.home,
    tools.install,
    dbt.install,
    # One after another, since Maven has one folder for all that it fetches.
    lambda: (*map(iceberg_rest.jars, iceberg_rest.JETTY), hive_metastore.jars(), spark.install()),
    emulators.install_azurite,
    emulators.install_moto,
    oidc.install,
    lambda: control_plane.can_install() and control_plane.install(),
    *(partial(go.program, name) for name in go.MODULES),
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
