# A column of text was cut or rounded before it was compared
Kind: wrong. State: fixed.

**Showed.** A date equalled `'2024-03-10 02:30:00'`, and a long decimal its neighbour.

**Cause.** The text was read as a `date`, or as a `double`.

**Fix.** It is read as a timestamp, or as a decimal of 38 digits. Times were rounded too, to six digits: a literal now keeps nine, and any
text that would still be rounded fails the query.

**Cost.** Beside a decimal, text such as `'NaN'` or one of 20 digits may now need a cast.

**Test.** `tests/sql/comparisons.sql`
