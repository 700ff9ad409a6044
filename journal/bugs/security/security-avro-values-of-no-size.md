# A manifest list of 300 KB kept a coordinator's core for many minutes
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** It had an unknown field with 250 million records of one byte and 1,900 nulls. No cancel or deadline stopped it.

**Cause.** Stepping over a value neither allocates nor need take a byte.

**Fix.** A block may have four such steps for each of its bytes.

**Test.** `crates/iceberg/src/avro/cursor.rs::a_byte_cannot_stand_for_very_many_values`
