# A symbolic link or a second catalog gave a denied table another name
Kind: hole. State: fixed.

**Found by** an attacker.

**Showed.** A denied table was read through a link to its folder or to one file, through a second catalog of the same folder, warehouse or REST server, and through a folder
of tables within a warehouse. Hidden columns showed likewise.

**Cause.** Rules saw only the name that was used.

**Fix.** `catalog/aliases.rs` finds a table's other names: in catalogs of the same URL, and in folders and warehouses by the real paths of its folder and its links. A rule for any of
them takes away, and a link's target needs a right of its own. [The tables of servers came later](security-two-metastores-one-table.md).

**Cost.** With `--access`, pinning a table reads the root of each folder of tables on a disk, and walks the table's own folder there once more. A link
that was meant to publish a denied table no longer does: make a view.

**Test.** `tests/test_second_names.py`
