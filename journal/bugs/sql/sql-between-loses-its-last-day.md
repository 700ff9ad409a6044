# `d BETWEEN` a zoned time `AND DATE 'x'` lost the day x if the clocks went forward on it
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** In Sydney, up to `DATE '2024-10-06'` ended with the 5th.

**Cause.** As in Trino, that date is cast to 23:00 of the day before. The comparison was then narrowed to dates, in the belief that the next date lies above the constant.

**Fix.** A date is compared with a bound that is a date as it is. The first fix narrowed less, and a tester found that `d <=` the end of the day before then kept that day. `d IN (TIMESTAMP '2024-10-06 00:00', zoned)` stays true for that day, where Trino's cast makes it false against its own `=`; docs/sql.md lists that.

**Test.** `tests/sql/summer_time.sql`
