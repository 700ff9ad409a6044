# A write to a warehouse that a gateway had refused failed, landed later, and left its table unreadable
Kind: loss. State: fixed.

**Showed.** As [through REST](writes-gateways-refusal.md): a gateway answered 401 or 403, and passed the record on later. The write had failed, and had
deleted the metadata that the record names.

**Cause.** Those statuses were taken for the bucket's own refusal, whoever said them.

**Fix.** Without the store's error code in its body, a refusal leaves the offer unaccounted for. Sibling: so does an answer that the position is taken,
by this record or another, when the log then shows it free.

**Cost.** Behind a gateway that begins to turn every record away, a write ends with `COMMIT_UNKNOWN` and its files stay. It was `PERMISSION_DENIED`.

**Found by** its fixer, reading for siblings.

**Test.** `tests/faults/test_warehouse.py::test_an_offer_that_a_gateway_has_refused_may_yet_arrive`, and the next there
