# A terabyte on real machines

## The questions
One machine's tasks are short and its links are not real, so it cannot answer these:

1. What do `large-fleet` and a storm cost `wide` on 64 workers, and how long is the longest standstill?
2. How near to its floor is TPC-H SF1000, and how many bytes and PUTs does it take?
3. Can a shuffle be held for half an hour while the whole fleet is replaced several times?

A rig of 16 workers at SF100 rehearses the scripts first. DuckDB's answers at SF1000 are made on 48 machines, with no store.
