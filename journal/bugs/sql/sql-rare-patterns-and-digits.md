# Patterns with two fields for one thing, and floats halfway between two shortest texts, differed from Trino
Kind: wrong. State: fixed.

**Showed.** `parse_datetime` by `G d`, `YYYY yy` or `Z ZZZ`. `DOUBLE '92787551256773.625'` ended in `63E13` in JSON, in `format` and as a map's key, and in `62E13` in a cast.

**Found by** a comparison with Trino.

**Cause.** Joda sets fields of equal significance in the order of the text, starts an era in its first year, and prefers an offset to a zone's name. Four
routines wrote a float's digits, and only the cast's chose the even one of two.

**Fix.** Patterns follow Joda. One module, `functions/cast/floats.rs`, has the digits.

**Test.** `tests/sql/datetime_functions.sql`, `tests/sql/json.sql`
