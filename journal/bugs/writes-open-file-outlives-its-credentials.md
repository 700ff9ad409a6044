# A write fails if one of its files stays open for longer than its vended credentials last
Kind: promise. State: open.

**Found by** an independent test of catalogs and storage.

**Showed.** Every attempt's upload was refused.

**Cause.** A file keeps the client, and so the credentials, that it began with.

**Fix.** Not tried yet. The client needs a provider that gives the current ones.

**Workaround.** Have the catalog vend credentials that last twice as long as a task.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_file_outlives_the_credentials_that_it_began_with`.
