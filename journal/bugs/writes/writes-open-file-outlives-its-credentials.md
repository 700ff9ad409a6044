# A write fails if one of its files stays open for longer than its vended credentials last
Kind: promise. State: fixed.

**Found by** an independent test of catalogs and storage.

**Showed.** Every attempt's upload was refused.

**Cause.** A file keeps the client, and so the credentials, that it began with.

**Fix.** An upload asks for the current credentials before each request. If a part is refused all the same, they are renewed and the task is repeated.

**Test.** `tests/test_write_credentials.py::test_a_file_outlives_the_credentials_that_it_began_with`
