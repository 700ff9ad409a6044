# Text that is not UTF-8 failed a reader from whom a row filter or a mask hid it
Kind: promise. State: fixed.

**Found by** an independent test of access rules. No release had it.

**Showed.** Beneath a filter with a subquery, one hidden Latin-1 `Köln` failed `SELECT DISTINCT lower(town)` and `CREATE TABLE AS`. So it did beneath the mask `substr(town, 1, 1) || '***'`.

**Cause.** The reader's use was traced to the scan, which [refuses such a text](../tables/tables-texts-that-differ-in-invalid-bytes.md) before the filter's join and before the mask.

**Fix.** The scan gives it [a tag](../../invalid-text.md#keys-and-copies), and it is refused only as it leaves the barrier. A mask's function of the column refuses it only if an invalid byte gets into the result.
The scan still refuses it within an array or a map that is compared, in a comparison with a constant that has U+FFFD, and where the rule's own function takes two texts.
[One escaped form](../../invalid-text.md#one-escaped-form) has since replaced that.

**Test.** `tests/test_hidden_invalid_text.py`
