# Two collectors can delete each other's probe of the storage's clock
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** The logs had `SNAPSHOT_GONE` for `_clock.parquet`, and a sweep that was cut short.

**Cause.** By the code, both used that one name.

**Fix.** Each probe has a random name.

**Test.** None: the race was not reproduced.
