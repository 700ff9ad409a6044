# Text that is not UTF-8 was ordered as U+FFFD, and failed a copy
Kind: wrong. State: fixed.

**Found by** an outside check of `e79e07d1`.

**Showed.** With `M\x80` stored, `WHERE c < 'Mü'` and `min(c)` missed the row, which Trino finds. One bad byte failed `CREATE TABLE AS` and `GROUP BY lower(c)`, which `8a86cb85` ran.

**Cause.** A scan put U+FFFD for the byte, which sorts after nearly all text. Where that would have merged or stored values, it refused them.

**Fix.** The value is [escaped](../../invalid-text.md#one-escaped-form) in a form that sorts as its bytes do, and gives them back.

**Test.** `tests/test_invalid_text.py::test_conditions_go_by_the_stored_bytes`, and the next there; `tests/test_transitions.py::test_no_copy_replaces_the_stored_bytes_of_text_unasked`
