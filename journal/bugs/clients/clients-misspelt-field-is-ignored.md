# A submission with `timezone` for `time_zone` ran in UTC
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** The query was accepted, and gave the days of another zone. A misspelt `schema` or `limits` was passed over likewise.

**Cause.** The body's unknown fields were ignored.

**Fix.** They give `BAD_REQUEST`, which names the field and the known ones.

**Cost.** A later build that adds a field must leave it out when it is unset, or a coordinator of this one refuses what is forwarded to it.

**Test.** `tests/test_api.py::test_a_refused_submission_leaves_its_id_free`
