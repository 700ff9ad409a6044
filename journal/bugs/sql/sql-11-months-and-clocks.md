# Months went wrong across a change of the clocks, in `date_bin` and in a `RANGE`
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 00:30 on 1 April was binned to March. A `RANGE` of months failed if a bound fell into a skipped or repeated hour.

**Cause.** `date_bin` counted months on UTC's clocks. The frame's sums were left to DataFusion.

**Fix.** `date_bin` counts on the origin's clocks. A `RANGE` of months over any timestamp is a computed frame: without a zone too, a later
row's bound may be earlier, at the end of a month, which DataFusion's search does not expect.

**Cost.** Such frames take the slower operator.

**Test.** `tests/sql/extensions.sql`, `tests/sql/frames.sql`
