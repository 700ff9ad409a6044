"""What is left open in external tables and in files of text."""

import pytest

from harness.known_issues import outcome, scene
from tests.catalogs.test_external_tables import create, place, replace  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-external-drop-has-no-condition.md")
def test_a_drop_spares_a_table_that_takes_the_name_while_its_request_is_on_its_way(place):  # noqa: F811
    def replace_first(request):
        if "AWSGlue.DeleteTable" in request.headers.values():
            replace(place, folder.name)
        return request.forward()

    folder = place.folder({"a": "1\n"})
    place.rows(create(folder.name, folder))
    place.gateway.on(folder.name, replace_first, float("inf"))
    place.rows(f"DROP TABLE g.db.{folder.name}")
    assert folder.name in [it["Name"] for it in place.glue.get_tables(DatabaseName="db")["TableList"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-csv-notes-that-look-like-rows.md")
@pytest.mark.parametrize(
    "text", ["town\nBonn\nKiel\nEnd of list\n", "Bonn,west\nKiel,north\n"], ids=["footer", "no header"]
)
def test_a_csv_file_gives_its_rows_or_is_refused(new_cluster, tmp_path, text):
    with scene():
        (tmp_path / "tables/t").mkdir(parents=True)
        (tmp_path / "tables/t/towns.csv").write_text(text)
        client = new_cluster(tmp_path / "tables").start(1, 1).client()
    assert outcome(client, "SELECT count(*) FROM t") in ([(2,)], "CORRUPT_FILE")
