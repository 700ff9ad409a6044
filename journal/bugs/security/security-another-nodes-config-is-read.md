# A node's `--config` below an `--external-location` could be read through other nodes that were not started with it
Kind: hole. State: fixed.

**Found by** the author of external tables, and tried with a folder for each node's file.

**Showed.** A user with the right `external_location` declared a table of text over the folder of a `--config` file, and read it.

**Cause.** A coordinator refused only the files of six named options. No node knew with which files the others were started.

**Fix.** Each node notes every file that any of its options or credential variables names, and its log. A coordinator that opens a disk to SQL asks every node for those, once as it joins and
again at each `CREATE TABLE` with a location. It keeps the ones below its locations in the ledger, for the time when their node is down (`coordinator/node_files.rs`). Other clusters ask nothing.

At first a coordinator asked once a second, and for that second a table that was older than the node could still read its file. Now a query of a Hive Metastore or Glue first asks any node that is new.
A file is an ordinary one until a node that was started with it has joined. One that gives no answer within 2 s is asked again each second, and queries do not wait for that.

**Test.** `tests/catalogs/test_external_tables.py::test_no_nodes_config_is_read`, `test_a_config_is_refused_as_soon_as_its_node_has_joined` and `test_a_config_is_not_read_from_a_table_that_is_older_nor_once_its_node_has_gone`
