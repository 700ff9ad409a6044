# `current_groups()` was always empty, and `current_schema` within a view was the view's
Kind: hole. State: fixed.

**Found by** a trial of `30fea0d4` beside Trino.

**Showed.** A view that masks a column for a group showed it to that group's members. One that filters by group gave no rows.

**Cause.** The function was older than groups. And one pair of fields both completed a view's names and answered `current_catalog` and `current_schema`.

**Fix.** The groups of the access file and of the token become a constant of the plan, so a successor needs no token. A view has a field of its own for its names.
A result that rests on the groups is shown only to tokens with the same set, whose fingerprint joins those in the acceptance: an older build then refuses too.

Without the user's token a provider's groups are unknown, and [the call fails](../security/security-mask-shed-through-a-service.md).

**Test.** `tests/test_current_groups.py`
