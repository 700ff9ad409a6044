# In JSON an infinite key of a map was `"inf"`
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** The API documents `"Infinity"`, as values had it.

**Cause.** Keys were spelled by Arrow.

**Fix.** They are spelled as values are.

**Test.** `tests/test_as_written.py::test_an_infinite_key_of_a_map_is_spelled_in_json_as_a_value_is`
