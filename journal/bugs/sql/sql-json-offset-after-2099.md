# A page of JSON wrote a summer after 2099 with winter's offset
Kind: wrong. State: fixed.

**Showed.** `2120-07-01 00:00 America/New_York` was `2120-06-30T23:00:00-05:00`.

**Cause.** Arrow spelled it, by rules that end in 2099.

**Fix.** Our own rules give the offset. One of local mean time, which has seconds, is cut to minutes, and the time is moved with it so that
the instant is exact.

**Test.** `crates/coordinator/src/json/mod.rs::an_offset_is_that_of_the_zone_in_any_year`
