# The initial default of a double column was one bit off
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `WHERE rate = 123456789.12345679` found none of the old rows.

**Cause.** `serde_json` does not always round a fraction correctly.

**Fix.** The fractions in a schema are parsed from their text by the standard library, also when a commit writes the metadata again.

**Test.** `crates/formats/src/iceberg/tests.rs::a_default_is_the_very_number_in_any_version`
