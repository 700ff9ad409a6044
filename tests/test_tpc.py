"""All of TPC-H and TPC-DS have the right answers, with sizes set so low that every plan spreads over the workers."""

import re
from collections.abc import Iterator

import pytest

from harness import Client, Cluster, Oracle, Up, tpc
from harness.cluster import DISTRIBUTE
from harness.trino.oracle import TrinoOracle

# Scale factor 1 is the smallest at which nearly every TPC-DS query returns rows. It takes sizes to match.
TPCDS_SIZES = DISTRIBUTE | {"split_bytes": "2MiB", "partition_bytes": "2MiB"}
JUDGED_BY_TRINO = tpc.ROUNDING_QUERIES["tpcds"]


def check_distributed(client: Client, oracle: Oracle, sql: str) -> None:
    result = client.query(sql, page_rows=1000)
    oracle.check(sql, result)
    client.wait_ended(result.id)
    profile = client.profile(result.id)
    assert any(stage["inputs"] for stage in profile.stages), "nothing was shuffled"
    assert max(stage["tasks"] for stage in profile.stages) > 1, "every stage was one task"
    assert len({attempt.worker for attempt in profile.attempts}) > 1, "one worker did everything"


@pytest.fixture(scope="module")
def tpch_client(tmp_path_factory, tpch) -> Iterator[Client]:
    with Up(tmp_path_factory.mktemp("tpch"), tpch, coordinators=2, **DISTRIBUTE) as up:
        yield up.client()


@pytest.fixture(scope="module")
def tpch_client_on_services(tmp_path_factory, tpch_on_s3, etcd, s3) -> Iterator[Client]:
    places = {"ledger": etcd.new_url(), "store": s3.new_url(), "env": s3.env}
    with Up(tmp_path_factory.mktemp("tpch"), tpch_on_s3, coordinators=2, **places, **DISTRIBUTE) as up:
        yield up.client()


@pytest.fixture(scope="module")
def tpcds(tmp_path_factory) -> Iterator[tuple[Cluster, Oracle]]:
    tables = tpc.scattered_tables("tpcds", 1)
    with Cluster(tmp_path_factory.mktemp("tpcds"), tables, coordinator=TPCDS_SIZES) as cluster:
        yield cluster.start(workers=3), Oracle(tables)


@pytest.mark.xdist_group("tpch")
@pytest.mark.parametrize("name", tpc.QUERY_NAMES["tpch"])
def test_tpch(name, tpch_client, tpch_oracle):
    check_distributed(tpch_client, tpch_oracle, tpc.queries("tpch")[name])


@pytest.mark.xdist_group("tpch-on-services")
@pytest.mark.parametrize("name", tpc.QUERY_NAMES["tpch"])
def test_tpch_on_etcd_and_s3(name, tpch_client_on_services, tpch_oracle):
    check_distributed(tpch_client_on_services, tpch_oracle, tpc.queries("tpch")[name])


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.xdist_group(f"tpcds-{n % 2}"))
        for n, name in enumerate(tpc.QUERY_NAMES["tpcds"])
        if name not in JUDGED_BY_TRINO
    ],
)
def test_tpcds(name, tpcds):
    cluster, oracle = tpcds
    check_distributed(cluster.client(), oracle, tpc.queries("tpcds")[name])


@pytest.fixture(scope="module")
def tpcds_on_trino(trino_url) -> TrinoOracle:
    return TrinoOracle(trino_url, tpc.tables("tpcds", 1))


@pytest.mark.xdist_group("sql")
@pytest.mark.parametrize("name", JUDGED_BY_TRINO)
def test_tpcds_with_rounded_quotients(name, tpcds, tpcds_on_trino):
    [url] = tpcds[0].urls()
    sql = re.sub(r"'\d{4}-\d\d-\d\d'", r"DATE \g<0>", tpc.queries("tpcds")[name])
    answer = tpcds_on_trino.check(sql, url)
    assert answer.rows, answer
