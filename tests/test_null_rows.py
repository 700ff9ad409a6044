"""Beneath a row that `CASE` has made NULL, Arrow leaves fields that are no values of their types."""

from harness.trino.answers import Endpoint


def test_a_null_row_may_hold_a_time_with_a_zone_of_its_own(new_cluster, tables, write_table):
    write_table("events", "SELECT i AS id, TIMESTAMPTZ '2024-01-01 00:00:00+00' AS seen FROM range(1, 3) t(i)")
    holdfast = Endpoint(new_cluster(tables).start(1, 1).urls()[0])
    row = "CAST(ROW(seen, id) AS ROW(seen timestamp(3) with time zone, id bigint))"
    rows = holdfast.rows(f"SELECT CASE WHEN id = 1 THEN {row} END FROM events ORDER BY id")
    assert rows == [[["2024-01-01 00:00:00.000 UTC", 1]], [None]]
