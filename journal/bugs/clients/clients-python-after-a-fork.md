# After a fork, the Python client gave one process the rows of another's query
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** With a connection that had been used and `multiprocessing.Pool`, `SELECT 1` gave 5.

**Cause.** The children shared the parent's open sockets.

**Fix.** Each process has its own.

**Test.** `tests/clients/test_own_python.py::test_forked_processes_get_their_own_answers`
