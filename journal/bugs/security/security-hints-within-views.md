# The error of a broken view named tables and columns that its reader is denied
Kind: hole. State: fixed.

**Showed.** Once a table beneath an admin's view was dropped or replaced, which the reader can sometimes do, the error asked
"did you mean" a denied table or column. It also quoted the text of a denied view within.

**Cause.** Names in a view are looked up with its owner's rights, and so were the hints. Only the errors of catalogs and of running
the query were concealed.

**Fix.** Hints for a table come from what the query's user may list. An error about a table or view that is hidden from that user,
and any error in binding a barrier, keeps only its code and the name of the view that was read.

**Test.** `tests/test_barrier.py::test_a_view_that_no_longer_fits_its_tables_names_nothing_that_is_denied`
