# The largest query, on real machines

## The questions
The rig is that of [a terabyte on real machines](terabyte.md), with 48 more store machines of one core for the saved outputs.

1. Does a query of 40 minutes end, with the right answer, while the whole fleet is replaced about six times and its owner is lost? How far is it from its floor?
2. Do workers that join during its scans now get work?
3. What do the later changes to recovery gain for `wide` under `large-fleet`?
4. After the terabyte rig was lost: does the mended build finish the same query on a quarter of the rig, at SF100?
