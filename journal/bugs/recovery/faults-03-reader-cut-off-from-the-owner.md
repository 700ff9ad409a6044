# A paused result never went on if its reader's coordinator could not call the owner
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With two coordinators cut off from each other, a reader waited for page 0 until the time limit.

**Cause.** Only a direct call told the owner of a reader.

**Fix.** A coordinator whose call fails puts the reader into its heartbeat, which the owner reads from the ledger. In an upgrade the call
goes to the path of the owner's engine version. [Going back](faults-going-back-stalls-a-result.md) has an entry of its own.

**Cost.** A heartbeat carries up to 256 readers while calls fail. That part of it is read only by its own engine version.

**Test.** `crates/simulator/scenarios/reader-cut-off-from-owner.txt`,
`tests/faults/test_partitions.py::test_a_paused_result_goes_on_for_a_reader_whose_coordinator_cannot_call_the_owner`
