# A burst of `USE` made the audit log drop final refusals
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A hundred statements with long comments filled the 32 MiB in which lines wait. The next lines were thrown away, on a
healthy store.

**Cause.** Nothing hurried the write when the buffer grew, and all lines shared its room.

**Fix.** Beyond 4 MiB the buffer is written at once, and statements wait for that. Final refusals have room that nothing else
takes. A principal's long lines have a budget for each hour, beyond which their texts are cut short. That also bounds the 390 KB
that each refusal could leave in the store for 400 days.

**Cost.** While over 4 MiB of lines wait for a store that is down, `USE` and retryable refusals are answered a second later.

**Test.** `crates/coordinator/src/audit/mod.rs::one_users_flood_loses_no_line_and_takes_little_room`,
`::no_flood_of_other_statements_takes_the_room_of_a_final_refusal`
