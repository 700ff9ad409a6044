# During an upgrade, the collector of 0.3 purged a table that the new release had dropped, though another table had its files
Kind: loss. State: fixed.

**Found by** an independent test of upgrades.

**Showed.** Both fleets ran for longer than a dropped table's grace. Its files went, despite `gc.enabled = false` and an importer.

**Cause.** The fleets share the notes of their writes, and 0.3 has no [gate](../../deletion-gate.md).

**Fix.** The note of a drop has a form that 0.3 cannot decode. Its collector logs an error, and keeps the note. What 0.3 itself drops is still purged by its rules.

**Test.** `only_a_collector_with_the_gate_can_decode_the_note_of_a_drop` in `crates/coordinator/src/leftovers.rs`
