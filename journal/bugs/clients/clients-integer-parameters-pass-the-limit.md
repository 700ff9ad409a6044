# `to_sql(method="multi")` and dbt's seeds were refused at 50,000 integers
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** A statement of 100,000 tokens got `QUERY_TOO_COMPLEX`, where 250,000 are allowed.

**Cause.** Each integer after `(` or `,` was bound as `(+n)`, so that it could be no position in an `ORDER BY`.

**Fix.** That is done only in a statement that has such a mark after a `BY` or a `DISTINCT ON`, which no loader's has. Two earlier fixes decided it for each mark. Independent tests found that keys such as `substr(s, ?, ?)` and `(?) + n` then no longer matched their twins in the select list.

**Test.** `tests/clients/test_parameters.py::test_fifty_thousand_integers_are_bound`.
