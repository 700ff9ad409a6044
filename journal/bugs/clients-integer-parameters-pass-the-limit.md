# `to_sql(method="multi")` and dbt's seeds were refused at 50,000 integers
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** A statement of 100,000 tokens got `QUERY_TOO_COMPLEX`, where 250,000 are allowed.

**Cause.** Each integer after `(` or `,` was bound as `(+n)`, so that it could be no position in an `ORDER BY`.

**Fix.** That is done only for a mark that may be a whole key. A first fix did it for all marks after `BY`. An independent test found that `substr(s, ?, ?)` as a key then no longer matched its twin in the select list.

**Test.** `tests/clients/test_parameters.py::test_fifty_thousand_integers_are_bound`.
