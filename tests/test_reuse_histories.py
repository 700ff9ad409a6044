"""Reuse changes no answer while tables, views, rights and sessions change and nodes die. See harness/reuse.

REUSE_SEEDS=50 runs more seeds, and REUSE_TILES=5 asks more tiles around each change. REUSE_LEFT_OUT names other parts
of the keys to leave out, with commas between them. The histories have the causes of other engines' wrong answers:

| what their key or entry missed | here |
|---|---|
| The time zone, or another setting | `change_zone`, `limit_results` |
| A row policy | `filter_rows`, `change_user`, `change_group`, `deny`, `make_barrier` |
| The table in a subquery, or a runtime filter | `change_lanes` |
| That a LIMIT, a top-N or a second filter had cut the scan short | The tiles' shapes and orders |
| A kind of operator, or which column a name stands for | `Tile.vary`, `swap_columns` |
| A column that was dropped and added again | `replace_column` |
| An old partition that was dropped | `drop_oldest` |
| A table that was dropped and made again | `create` |
| The time in a view, or a read past the snapshot | `pass_time`, `append_during_queries` |
| That a kept result does not answer a query that is nearly the same | `Tile.vary` |
"""

import os

import pytest

from harness.reuse.scenario import scenario

SEEDS = int(os.environ.get("REUSE_SEEDS", "2"))
TILES = int(os.environ.get("REUSE_TILES", "1"))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_answers_are_those_of_a_fresh_run_and_of_duckdb(tmp_path, seed):
    with scenario(tmp_path, seed) as history:
        history.run(TILES)
    assert history.counts.keys() == {"whole", "partial", "fresh", "refused"}


# test_reuse_keys.py and test_partials.py have a short story for each part.
@pytest.mark.parametrize("part", os.environ.get("REUSE_LEFT_OUT", "files").split(","))
def test_a_history_fails_if_a_part_of_the_keys_is_left_out(tmp_path, part):
    with scenario(tmp_path, 0, part) as history, pytest.raises(AssertionError):
        history.run(TILES)
