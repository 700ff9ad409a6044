"""An integer outside the bounds in its footer shows damage, also in a file without checksums."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq

from harness.known_issues import outcome
from harness.tables import footers


def test_a_flipped_bit_that_leaves_the_bounds_is_noticed(new_cluster, tables):
    names = []
    for code, kind in ("q", pa.int64()), ("i", pa.int32()):
        for has_dictionary in True, False:
            file = footers.File(
                {"n": pa.array([1, 77, None, 99], kind)}, compression="none", use_dictionary=has_dictionary
            )
            sound, flipped = (struct.pack(f"<{code}", value) for value in (77, 77 | 1 << 20))
            assert file.body.count(sound) == 1
            file.body = file.body.replace(sound, flipped)
            names.append(f"{kind}_{has_dictionary}".lower())
            (tables / names[-1]).mkdir()
            (tables / names[-1] / "0.parquet").write_bytes(bytes(file))
    (tables / "unused").mkdir()
    unused = pa.DictionaryArray.from_arrays([1, 1, 2], pa.array([-5, 3, 4, 1000]))
    pq.write_table(pa.table({"n": unused}), tables / "unused/0.parquet", store_schema=False)
    client = new_cluster(tables).start(1, 1).client()

    assert [outcome(client, f"SELECT sum(n) FROM {name}") for name in names] == ["CORRUPT_FILE"] * 4
    assert outcome(client, "SELECT sum(n) FROM unused") == [(10,)]


def test_it_is_noticed_where_only_some_pages_are_fetched(new_cluster, tables):
    rows, sound_row, damaged_row = 200_000, 77, 150_001
    # The keys are in no order, so that their pages' bounds rule nothing out.
    keys = [row * 7919 % rows for row in range(rows)]
    values = [(1 << 40) + row for row in range(rows)]
    (tables / "paged").mkdir()
    file = tables / "paged/0.parquet"
    options = {"compression": "none", "use_dictionary": False, "write_page_index": True, "data_page_size": 8000}
    pq.write_table(pa.table({"k": keys, "n": values}), file, **options)
    sound, flipped = (struct.pack("<q", values[damaged_row] | bit) for bit in (0, 1 << 50))
    assert file.read_bytes().count(sound) == 1
    file.write_bytes(file.read_bytes().replace(sound, flipped))
    client = new_cluster(tables).start(1, 1).client()

    assert outcome(client, f"SELECT n FROM paged WHERE k = {keys[damaged_row]}") == "CORRUPT_FILE"
    result = client.query(f"SELECT n FROM paged WHERE k = {keys[sound_row]}")
    assert result.rows == [(values[sound_row],)]
