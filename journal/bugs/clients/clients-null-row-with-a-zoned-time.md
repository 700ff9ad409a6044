# A NULL row with a `timestamp with time zone` in it gave `INTERNAL` to Trino's clients
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** `CASE WHEN id = 1 THEN CAST(ROW(seen, id) AS ROW(seen timestamp(3) with time zone, id bigint)) END` failed every time, with a panic that the coordinator survived.

**Cause.** Beneath the NULL that `CASE` makes, the field counts as a value, and the name of its zone is empty. The encoder formats whole fields, and expected a known zone.

**Fix.** Wherever such a column is read, an empty name passes for any zone. Nothing shows that value.

**Test.** `tests/test_null_rows.py`
