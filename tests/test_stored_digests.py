"""A `qdigest` that either engine stores as bytes is read and merged by the other."""

import bisect
from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.trino.answers import Endpoint

pytestmark = pytest.mark.xdist_group("trino")

ACCURACY = 0.05
FRACTIONS = [n / 20 for n in range(21)]
ROWS = "UNNEST(sequence(1, 10000)) t(i)"


@pytest.fixture(scope="module")
def holdfast(tmp_path_factory) -> Iterator[Endpoint]:
    with Cluster(tmp_path_factory.mktemp("digests"), tmp_path_factory.mktemp("no-tables")) as cluster:
        yield Endpoint(cluster.start(workers=1).urls()[0])


@pytest.mark.parametrize("kind", ["bigint", "real", "double"])
@pytest.mark.parametrize("value", ["7", "i % 16", "i", "power(i * 7919 % 10007 - 3000, 3) / 7"])
def test_each_engine_reads_and_merges_the_others_digests(holdfast, trino_url, kind, value):
    engines, value = [holdfast, Endpoint(trino_url)], f"CAST({value} AS {kind})"
    values = sorted(row[0] for row in holdfast.rows(f"SELECT {value} FROM {ROWS}"))

    def stored_by_each(aggregate: str, table: str) -> list[str]:
        texts = (it.rows(f"SELECT CAST({aggregate} AS varbinary) FROM {table}")[0][0] for it in engines)
        return [f"CAST(from_base64('{text}') AS qdigest({kind}))" for text in texts]

    made = stored_by_each(f"qdigest_agg({value}, 3, {ACCURACY})", ROWS)
    merged = stored_by_each("merge(q)", f"(VALUES {', '.join(made)}) t(q)")
    ranks = ", ".join(f"quantile_at_value(q, {kind} '{it}')" for it in values[::1111])
    for digest in made + merged:
        sql = f"SELECT values_at_quantiles(q, ARRAY{FRACTIONS}), {ranks} FROM (VALUES {digest}) t(q)"
        ours, trinos = (engine.rows(sql)[0] for engine in engines)
        assert ours == trinos
        for fraction, found in zip(FRACTIONS, ours[0], strict=True):
            first, last = (side(values, found) / len(values) for side in (bisect.bisect_left, bisect.bisect_right))
            assert first - ACCURACY <= fraction <= last + ACCURACY
