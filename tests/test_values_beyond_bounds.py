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
