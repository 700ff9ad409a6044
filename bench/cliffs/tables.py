"""A shop's events, with what real data has and TPC's lacks: hot keys, NULLs, keys of several widths, and no order."""

from pathlib import Path

import duckdb

from harness.paths import DATA, build_once

FILES = 8
# `draw` is even in [0, 1). Its sixth power gives a tenth of the rows to the first key in a million.
MACROS = [
    "draw(n, salt) AS hash(n, salt) % 1000000007 / 1000000007",
    "even(n, salt, most) AS floor(draw(n, salt) * most)::BIGINT",
    "skewed(n, salt, most) AS floor(draw(n, salt) ** 6 * most)::BIGINT",
    "sometimes(n, salt, share, value) AS if(draw(n, salt) < share, NULL, value)",
]
TABLES = {
    "events": """n AS id,
        sometimes(n, 1, 0.1, skewed(n, 2, $users)) AS user_id,
        sometimes(n, 3, 0.02, skewed(n, 4, $items)::INT) AS item_id,
        'session-' || even(n, 5, $events // 8) AS session,
        TIMESTAMP '2023-01-01' + to_seconds(even(n, 6, 730 * 86400)) AS happened,
        happened::DATE AS day,
        sometimes(n, 7, 0.05, 'country ' || skewed(n, 8, 200)) AS country,
        ['view', 'cart', 'buy'][1 + skewed(n, 9, 3)] AS kind,
        sometimes(n, 10, 0.2, (skewed(n, 11, 10000000) / 100)::DECIMAL(12, 2)) AS amount,
        sometimes(n, 12, 0.05, even(n, 13, 400000) / 4) AS score,
        1 + skewed(n, 14, 50)::INT AS quantity,
        'https://shop.example/' || kind || '/' || skewed(n, 15, $items) || '?from=' || even(n, 16, 20) AS url""",
    "users": """n AS user_id,
        'User Number ' || n AS name,
        sometimes(n, 21, 0.05, 'country ' || skewed(n, 22, 200)) AS home,
        DATE '2020-01-01' + even(n, 23, 1800)::INT AS joined,
        ['free', 'plus', 'team'][1 + skewed(n, 24, 3)] AS tier,
        sometimes(n, 25, 0.7, skewed(n, 26, $users)) AS referrer""",
    "items": """n AS item_id,
        'category ' || skewed(n, 31, 500) AS category,
        sometimes(n, 32, 0.01, (even(n, 33, 100000) / 100)::DECIMAL(9, 2)) AS price,
        'The item with the number ' || n AS title""",
}


def tables(events: int) -> Path:
    sizes = {"events": events, "users": events // 10, "items": events // 100}

    def build(folder: Path) -> None:
        db = duckdb.connect(config={"threads": 4})
        for macro in MACROS:
            db.execute(f"CREATE MACRO {macro}")
        for name, columns in TABLES.items():
            for table, rows in sizes.items():
                columns = columns.replace(f"${table}", str(rows))
            (folder / name).mkdir()
            for part in range(FILES):
                rows = db.sql(f"SELECT {columns} FROM range({part}, {sizes[name]}, {FILES}) t(n)")
                rows.write_parquet(str(folder / name / f"{part}.parquet"))

    return build_once(DATA / f"shop-{events}", build)
