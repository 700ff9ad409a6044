# `random()` in a window function's argument had two values for one row
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A moving sum of terms below 1,000 jumped by about 10,000 every 8,192 rows.

**Cause.** The argument was evaluated for each chunk of rows, and the rows around a cut are in two chunks.

**Fix.** The binder computes a volatile argument, `FILTER` or order of the call beneath the window, as it does the keys.
The parts of the `FILTER` that are not random guard the argument there.

**Test.** `crates/local/tests/distributed/traps.rs::a_row_brings_one_random_value_to_all_its_frames`
