# A token with `email_verified: "false"` signed in under that address
Kind: hole. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** It read the results of the address's owner.

**Cause.** Only the JSON value `false` was refused.

**Fix.** If the claim is there, it must be `true` or `"true"`. Of the other claims, an `nbf` that was no number was ignored, and
is refused now. A token that only points to its groups (`_claim_names`) was in none, and now counts as one whose groups are not
known.

**Test.** `crates/net/src/auth/oidc.rs::a_claim_of_another_type_is_not_taken_for_an_absent_one`
