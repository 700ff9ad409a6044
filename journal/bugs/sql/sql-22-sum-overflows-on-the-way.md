# A grouped `sum` of decimals failed although its total fits
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** It depended on how the rows fell into tasks.

**Cause.** Groups and partial states had 128 bits.

**Fix.** From 27 digits on they have 256, as those of `avg` had. The optimizer's own partial sums are made only of up to 28 digits.

**Cost.** Such sums, as of products of prices, take twice the memory and a slower loop. Their partial state has another type.

**Test.** `tests/sql/aggregates.sql`
