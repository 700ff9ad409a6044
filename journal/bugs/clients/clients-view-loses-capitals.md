# A view's columns lost their capitals
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** `SELECT *` gave `orderid` where Trino gives `OrderId`.

**Cause.** They were stored and read in lower case, as a table's are.

**Fix.** A view keeps its query's spelling. One that was made earlier has lower case until it is made again.

**Test.** `tests/test_transitions.py::test_a_view_keeps_the_capitals_of_its_columns`
