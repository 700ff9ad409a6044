# A pattern with a sigma before its star hid nothing
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `hidden_columns = ["ΜΙΣΘΟΣ*"]` did not hide `ΜΙΣΘΟΣΒ`.

**Cause.** `to_lowercase` picks a sigma's form by what follows it.

**Fix.** Patterns and names are folded one character at a time, with both small sigmas as one. No other letter depends on its
neighbours.

**Test.** `crates/coordinator/src/access/rules.rs::a_pattern_fits_whatever_follows_its_sigma`
