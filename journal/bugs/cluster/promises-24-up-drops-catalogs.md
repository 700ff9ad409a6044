# `up --config` dropped the catalogs of `[coordinator]`
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The rest of that section was honoured.

**Cause.** `up` gave `--catalog local=...` on the command line, which replaces the file's list.

**Fix.** It gives `local` by a hidden option that adds to the list.

**Test.** `tests/test_up.py::test_the_catalogs_of_the_files_section_are_there_beside_local`
