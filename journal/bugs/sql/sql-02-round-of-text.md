# `round(text, 2)` ended the coordinator
Kind: crash. State: fixed. Also: security-00

**Found by** an outside check of `6e38e5b`.

**Showed.** `round` or `truncate` of anything but a number, with places, overflowed the stack.

**Cause.** The overload `T, bigint` cast the places to `integer` and called the function again, and so found itself for ever.

**Fix.** It exists only for the types of number. A test now calls every function with arguments of any type, and found no other such loop.

**Test.** `tests/sql/arithmetic.sql`, `crates/functions/src/registry/resolve.rs::a_call_with_arguments_of_any_type_is_resolved_or_refused`
