# A column of text was cut or rounded before it was compared
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A date equalled `'2024-03-10 02:30:00'`, and a long decimal its neighbour.

**Cause.** The text was read as a `date`, or as a `double`.

**Fix.** It is read as a timestamp, or as a decimal of 38 digits. Times were rounded too, to six digits: a literal now keeps nine, and any
text that would still be rounded fails the query. At first that also failed `'1.0E20' > 0.5`, and made it NULL beneath `try`. Now a text
beside decimals of up to 36 digits is read as a stand-in, with one more digit at each end, which compares as the number itself does. So is a
literal with an exponent, which was a double. And a text beside several values is read in the type of them all, not of the first: beside a
date and a zoned timestamp it lost its zone.

**Cost.** Beside a decimal, `'NaN'` needs a cast. So may a text of many digits beside a decimal of 37 or 38, or beside a second text.

**Test.** `tests/sql/comparisons.sql`
