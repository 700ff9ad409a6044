# The language of a Trino client is ignored: names of months and separators in numbers are always American
Kind: wrong. State: open.

**Found by** a tester of the clients.

**Showed.** With `X-Trino-Language: de-DE`, Trino gives `März` and `1.234,50` from `date_format`, `format_datetime` and `format`. Here they give `March` and `1,234.50`.

**Cause.** The header is not read, and the functions have no data of any locale but `en-US`.

**Fix.** None yet. Java's clients send their machine's locale unasked, so a refusal is right only where the answer would differ. Thirteen locales were
tried on Trino 476 to find a rule for that, and there is none short of the locales' own data. Of six English ones outside America, each differs: `en-GB` has
`Sept` and `pm`, `en-CA` has `Sep` and `p.m.`, and `en-ZA` has `1,50`. `ja-JP` writes numbers as `en-US` does, `ar-EG` has other digits even for `%d`, and `tr-TR` another
capital for `%S`. A coarser rule would refuse right answers, such as `format('%.2f', x)` from Britain. A pattern may also come from a column, so the
language would have to reach the ledger and the workers.

**Test.** `tests/known_issues/test_sql.py::test_a_clients_language_is_heeded_or_refused`
