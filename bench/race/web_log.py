"""A web log in no useful order, with skewed keys and long texts, written as Spark or Iceberg would write it."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from harness.paths import DATA, build_once

ROWS, FILES = 18_000_000, 12


def words(seed: int, consonants: str, vowels: str, extra: list[str]) -> list[str]:
    """A vocabulary, most frequent first. The queries search for the `extra` words."""
    draw = random.Random(seed)
    made = [
        "".join(draw.choice(consonants) + draw.choice(vowels) for _ in range(draw.randint(2, 5))) for _ in range(4096)
    ]
    for place, word in enumerate(extra):
        made[40 + 150 * place] = word
    return made


LATIN = words(1, "bcdfghklmnprstvz", "aeiou", ["travel", "outlet", "weather"])
GREEK = words(2, "βγδζκλμνπρστφχ", "αεηιουω", ["Travel", "Outlet", "Weather"])
# `u` is even in [0, 1), for the row `i` and the salt `s`.
MACROS = f"""
CREATE MACRO u(i, s) AS (hash(i::BIGINT * 128 + s) >> 11)::DOUBLE / 9007199254740992;
CREATE MACRO pick(i, s, n) AS floor(u(i, s) * n)::BIGINT;
CREATE MACRO zipf(i, s, n) AS floor(pow(n, u(i, s)))::BIGINT - 1;
CREATE MACRO latin(i, s) AS {LATIN}[1 + zipf(i, s, 4096)];
CREATE MACRO greek(i, s) AS {GREEK}[1 + zipf(i, s, 4096)];
CREATE MACRO host(k) AS if(k % 3 = 0, 'www.', '') || latin(k, 1) || (k % 97)
    || ['.com', '.org', '.gr', '.net'][1 + k % 4];
CREATE MACRO address(k) AS if(k % 5 = 0, 'http://', 'https://') || host(zipf(k, 2, 200000))
    || '/' || latin(k, 3) || '/' || latin(k, 4) || '-' || latin(k, 5) || '/' || k
    || if(u(k, 6) < 0.4, '?from=' || latin(k, 7) || '&sid=' || lower(hex(hash(k))), '')
    || if(u(k, 8) < 0.05, repeat('&f=' || latin(k, 9), 12), '');
"""
SELECT = """
SELECT (hash(i) >> 1)::BIGINT AS hit_id,
    TIMESTAMP '2026-03-01' + to_seconds(pick(i, 10, 2678400)) AS hit_time,
    DATE '2026-03-01' + (pick(i, 10, 2678400) // 86400)::INT AS hit_date,
    zipf(page, 11, 7000)::INT AS site_id,
    (hash(person + 7) >> 1)::BIGINT AS visitor_id,
    (hash(person // 2 + 9) >> 33)::INT AS ip,
    zipf(person, 12, 9000)::INT AS region_id,
    zipf(person, 13, 90)::SMALLINT AS os,
    [1366, 1920, 1280, 1440, 1536, 390, 412, 2560, 1600, 1024][1 + zipf(person, 14, 11)]::SMALLINT AS screen_width,
    (300 + zipf(person, 15, 1700))::SMALLINT AS window_width,
    (200 + zipf(person, 16, 1000))::SMALLINT AS window_height,
    if(u(person, 17) < 0.06, 'Model ' || latin(zipf(person, 18, 160), 19), '') AS phone,
    if(u(i, 20) < 0.01, 1 + zipf(i, 21, 19), 0)::SMALLINT AS ad_network,
    if(u(i, 22) < 0.14, 1 + zipf(i, 23, 60), 0)::SMALLINT AS engine_id,
    if(u(i, 22) < 0.14, greek(ask, 24) || ' ' || greek(ask, 25) || ' ' || latin(ask, 26) || ' ' || greek(ask, 27), '')
        AS phrase,
    address(page) AS url,
    (hash(page + 3) >> 1)::BIGINT AS url_hash,
    greek(page // 2, 28) || ' ' || greek(page // 2, 29) || ' ' || greek(page // 2, 30) || ' - '
        || latin(page // 2, 31) || ' | ' || greek(page // 2, 32) || ' ' || greek(page // 2, 33) AS title,
    if(u(i, 34) < 0.2, '', address(zipf(i, 35, 400000000))) AS referrer,
    (zipf(i, 36, 11) - 1)::SMALLINT AS source,
    (u(i, 37) < 0.07)::SMALLINT AS is_reload,
    (u(i, 38) < 0.1)::SMALLINT AS is_link,
    if(u(i, 39) < 0.3, NULL, floor(exp(4 + 2 * u(i, 40) + 3 * u(i, 41) * u(i, 42))))::INT AS load_ms
FROM (SELECT range AS i, floor(pow(u(range, 50), 2) * 3600000)::BIGINT AS person, zipf(range, 51, 100000000) AS page,
             zipf(range, 52, 2000000000) AS ask FROM range({start}, {stop}))
"""
# A third of the rows again, with nested columns, for cliffs.sql.
VISITS = """
SELECT hit_id AS id, site_id, os, hit_time::TIMESTAMPTZ AS seen,
    ['Europe/Athens', 'Asia/Nicosia', 'America/Chicago'][1 + os % 3] AS tz,
    split(url, '/')[3:5] AS steps, {{'os': os, 'page': title, 'came_from': referrer}} AS client,
    to_json(
        {{'url': url, 'phone': phone, 'os': os, 'site': site_id, 'region': region_id, 'width': window_width}}
    )::VARCHAR AS doc
FROM '{file}' LIMIT {rows}
"""


def tables(rows: int = ROWS) -> Path:
    """The folder of the tables `clicks`, which has `rows` rows, and `visits`."""

    def build(folder: Path) -> None:
        def write_both(number: int) -> None:
            clicks, visits = (folder / table / f"{number:02}.parquet" for table in ("clicks", "visits"))
            _write(clicks, SELECT.format(start=rows * number // FILES, stop=rows * (number + 1) // FILES))
            _write(visits, VISITS.format(file=clicks, rows=rows // FILES // 3))

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(write_both, range(FILES)))

    return build_once(DATA / ("web-log" if rows == ROWS else f"web-log-{rows}"), build)


def _write(file: Path, sql: str) -> None:
    with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as db:
        db.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC';" + MACROS)
        rows = db.sql(sql).to_arrow_table()
    file.parent.mkdir(exist_ok=True)
    options = {"compression": "zstd", "compression_level": 3, "write_page_index": True, "max_rows_per_page": 20_000}
    pq.write_table(rows, file, row_group_size=500_000, **options)
