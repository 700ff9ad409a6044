# One missing record of a warehouse's log gave old rows, and lost a complete `INSERT`
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Also when the last records went while a coordinator ran.

**Cause.** The first 404 was the end of the log.

**Fix.** A listing from the last record must show that record, unchanged, and none that cannot be reached. Each record names the token of
the one before it, so a gap that somebody filled is noticed too. If the last records are gone and every coordinator that read them is
too, [the ledger tells](writes-absent-warehouse.md).

**Cost.** One listing for each look at the log, which on a disk reads all its names. Records have a new member, `previous`, which
earlier releases ignore.

Its first reproduction gives one catalog's name to three warehouses in turn, which [is now refused](writes-absent-warehouse.md). With a name for each it passes, as an independent run found.

**Test.** `crates/catalog/src/metastore/warehouse/tests/damage.rs::a_missing_record_is_never_taken_for_the_end_of_the_log`,
`::a_log_that_is_rewound_is_refused_by_who_knew_more_even_once_it_has_grown_again`
