# Cancelled searches with look-around keep a worker's memory, and others' queries fail for it
Kind: hang. State: open. Also: security-19

**Showed.** One user started and cancelled 18 searches with a look-ahead in long texts. With no query live, the worker stayed at its
`--memory`, and failed another user's query with the final `MEMORY_LIMIT_EXCEEDED`. Each such search also keeps a few percent of a core, for
which `a4d663d` raised the limit in tests/test_runaways.py from 0.05 to 0.1. On a coordinator [it keeps a whole
core](security-12-folded-search-runs-on.md).

**Cause.** `functions/text/regexp/engine.rs` hands such patterns to a matcher that checks no interrupt. `worker/compute/starve.rs` only
slows the thread, and nothing counts what it holds.

**Fix.** Not tried yet. Make the search stop, and then restore that limit. Failing that, a worker that has lost much memory to such threads
drains and exits.

**Test.** `tests/known_issues/test_known.py::test_cancelled_searches_give_a_workers_memory_back`,
`tests/known_issues/test_known.py::test_a_cancelled_search_that_looks_ahead_keeps_no_part_of_a_core`
