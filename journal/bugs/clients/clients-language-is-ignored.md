# The language of a Trino client was ignored: names of months and separators in numbers were always American
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** With `X-Trino-Language: de-DE`, Trino gives `März` and `1.234,50` from `date_format`, `format_datetime` and `format`. Here they gave `March` and `1,234.50`.

**Cause.** The header was not read, and the functions have no data of any locale but `en-US`.

**Fix.** A call is refused when it is bound, if its format has a part that the client's locale may write otherwise (`functions/src/locale.rs`). Java's clients send
their machine's locale unasked, so short lists say where digits, separators, capitals and English names are the same. They were taken from all the locales of Java 25.
A tag that names no language counts as `en-US`.

**Cost.** Some right answers are refused too: a format that is not constant, a locale that the lists lack, `%b` from Britain outside September, and a view's column that
nobody reads. A submission has a new field, between coordinators and in a write that waits. An earlier release ignores it there. The ledger is unchanged.

**Test.** `tests/clients/test_tools.py::test_a_clients_language_gets_trinos_answer_or_a_refusal`,
`tests/clients/test_tools.py::test_a_language_is_refused_only_where_a_call_is_computed`
