# On a slow ledger, a write got no try for a minute while some coordinators had lost the store and the catalog
Kind: promise. State: fixed.

**Found by** the simulator, with seeds 2146, 2631 and 2822 of `--writes --cut-off --mix coinciding`.

**Showed.** `NoStarvation`: a write that was committing had nothing for 40 or 60 s (L6), beside a sound coordinator. It was not seen on real processes.

**Cause.** Each call to the ledger took 2 to 3 s, and the handover's times were all fixed.
- An offer stood for 5 s, and a peer needed 10 to see it and claim. So the owner took the claim's position in the log (2631, 2822).
- A late claim that succeeded no longer found the offer, and so forgot who had tried. Two cut-off coordinators passed the write back and forth (2146).
- Peers took their turns a second apart, which is less than one read. The one that had waited longest often lost.

**Fix.** An owner measures its ledger. An offer that says that nothing was sent stands for six calls more, and the owner's patience is shorter by as much.
Any other offer stays while the owner tries on. Turns at an offer are three reads apart.
A longer pause for every offer was tried first: a sound owner then stood still for 20 s after one failed request, and 4 seeds of 4,000 failed.

**Test.** `offer-on-a-slow-ledger.txt` and `offer-goes-round-on-a-slow-ledger.txt` in `crates/simulator/scenarios/`
