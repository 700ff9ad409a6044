"""python ibis_expressions.py HOST:PORT CATALOG SCHEMA"""

import datetime as dt
import sys

import ibis

address, catalog, schema = sys.argv[1:]
host, port = address.split(":")
connection = ibis.trino.connect(user="ann", host=host, port=int(port), database=catalog, schema=schema, timezone="UTC")
t = connection.table("loads")
print(connection.list_tables(), t.schema())

by_mode = ibis.window(group_by=t.mode, order_by=t.load_id)
VALUES = [
    *(t.picked_at.day_of_week.full_name(), t.picked_at.day_of_week.index(), t.picked_at.strftime("%d %B %Y")),
    *(t.picked_at.truncate("W"), t.picked_at.date(), t.picked_at.epoch_seconds(), t.picked_at.hour()),
    *(t.ship_date + ibis.interval(months=1), t.ship_date.delta(dt.date(2024, 1, 1), unit="day"), t.ship_date.quarter()),
    *(t.lane.right(3), t.lane.re_replace("[0-9]", ""), t.mode + t.lane, t.lane.re_extract(r"-(\d+)-", 1)),
    *(t.lane.split("-"), t.lane.lpad(9, "*"), t.lane.find("-"), t.lane.contains("1"), t.mode.capitalize()),
    *(t.lane.like("US-1%"), t.lane.fill_null("none"), t.lane.length(), t.mode.isin(["air", "sea"])),
    *(t.revenue / 3, t.revenue.round(1), t.pallets // 4, t.pallets % 4, t.weight.sign(), t.weight.clip(1, 50)),
    *(t.pallets.cast("string"), t.pallets.bucket([0, 5, 30]), (t.pallets > 9).ifelse("many", "few")),
    *(t.tags.length(), t.tags.contains("c"), t.tags[0], t.tags.map(lambda tag: tag.upper()), t.tags.join("/")),
    *(t.attrs.cast("json")["fragile"].cast("string"), ibis.greatest(t.pallets, 7)),
    *(t.revenue.sum().over(by_mode), t.load_id.lag().over(by_mode), t.pallets.rank(), t.load_id.ntile(3)),
]
for number, value in enumerate(VALUES):
    print(number, t.select(t.load_id, value=value).order_by("load_id").to_pyarrow().slice(0, 60).to_pylist())

totals = {"n": t.count(), "lanes": t.lane.nunique(), "mean": t.revenue.mean()}
totals["big"] = t.pallets.sum(where=t.pallets > 9)
for number, table in enumerate(
    [
        t.filter(t.ship_date >= dt.date(2024, 3, 1), t.picked_at < dt.datetime(2024, 3, 9, 12)).select("load_id"),
        t.group_by("mode").aggregate(**totals, last=t.lane.argmax(t.load_id), spread=t.pallets.var().round(6)),
        t.select(tag=t.tags.unnest()).tag.value_counts(),
        t.filter(t.revenue > t.revenue.mean(), t.pallets.isin(t.filter(t.load_id < 3).pallets)).select("load_id"),
        t.anti_join(t.view().filter(ibis._.pallets > 3), "lane").select("load_id"),
        t.select("mode").distinct().union(t.select(mode=t.lane), distinct=True),
    ]
):
    print(number, table.order_by(table.columns[0]).to_pyarrow().to_pylist())
