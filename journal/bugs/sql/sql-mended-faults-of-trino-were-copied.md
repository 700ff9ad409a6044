# Wrong values of Trino 476 were copied, which Trino has since mended
Kind: wrong. State: fixed.

**Found by** an outside check, and by reading Trino's notes on releases 477 to 484 and its later changes of functions and types.

**Showed.** With microseconds, 1 to 29 March in Tokyo was a month to `date_diff`. In Sydney, `ts >= DATE '2024-10-06'` took an hour of the day before.
[The manual](../../../docs/sql.md#where-the-answer-differs) lists them all.

**Cause.** A real Trino 476 is the tests' oracle, and we matched it on purpose even where it is wrong.

**Fix.** We give the mended values. A case can now state Trino's answer beside ours, and fails unless each engine gives its own.

Not followed are changes of design: the types of decimal arithmetic (477), `char` beside `varchar` (482), and the new JSON values and interval types (484).
Nor is the rescaling of doubles near the ends of their range, in the distances of vectors and in `width_bucket`, which no release has yet.

**Cost.** At first a decimal of more than 53 bits became a double by way of its text, which took 376 ms of CPU for 3 million where `e79e07d1` took 67. It is now one division of 128 bits.
`json_parse` of long fractions took 31% more, with four allocations for each, which are gone. Neither change was timed in a release build.

**Test.** `tests/sql/mended.sql`
