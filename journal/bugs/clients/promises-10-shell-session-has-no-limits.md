# The shell refused `SET SESSION` for limits, and showed the time zone as their value
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `SET SESSION query_max_cpu_time = '10m'` was an error.

**Cause.** The shell's session knew two properties.

**Fix.** It keeps the limits and the zone, and checks them with the coordinator's own code. Also: it ended a `--` comment only at a line
feed, and dropped what followed a carriage return. It now ends it as the engine does.

**Test.** `tests/test_shell.py::test_a_session_keeps_its_limits`,
`crates/holdfast/src/client/statements.rs::a_carriage_return_ends_a_comment_as_it_does_for_the_engine`
