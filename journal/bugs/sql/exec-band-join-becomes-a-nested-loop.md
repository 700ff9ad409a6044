# A range join whose held side did not fit tried every pair of rows
Kind: hang. State: fixed.

**Showed.** A join that took 9 s with 2 GiB had not ended after 80 s with 256 MiB.

**Found by** a developer, while fixing another bug.

**Cause.** When it was refused memory, `exec/band_join` handed both sides to DataFusion's nested loop.

**Fix.** It writes both sides to the disk, and joins each piece of the held side that fits with all of the other, by binary search as before.
An outer join remembers in one bit for each streamed row whether any piece has matched it.

**Cost.** The streamed side needs room on the disk too, and is read once for each piece. No row comes before both have been written.

**Test.** `crates/local/tests/distributed/spilling.rs::a_band_join_takes_its_held_side_piece_by_piece`
