# A node's `--config` below an `--external-location` can be read through other nodes that were not started with it
Kind: hole. State: open.

**Found by** the author of external tables, and tried with a folder for each node's file.

**Showed.** A user with the right `external_location` declared a table of text over the folder of a `--config` file, and read it.

**Cause.** A coordinator refused only the files of six named options. No node knows with which files the others were started.

**Fix.** In part. Each node now notes every file that any of its options or credential variables names, and its log. A coordinator refuses a folder that has one, and a worker refuses to read one.
What is left takes a file that neither the query's coordinator nor its worker uses, on a disk that both see. To close it, nodes would have to publish their files' paths, also for the time when they are down.

**Workaround.** Keep the nodes' files out of the folders of `--external-location`.

**Test.** `tests/known_issues/test_lake.py::test_no_node_reads_the_config_of_another`. For what is fixed: `tests/catalogs/test_external_tables.py::test_no_nodes_config_is_read`
