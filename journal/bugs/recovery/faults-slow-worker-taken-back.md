# A slow worker that had been set aside was given tasks again while it was still slow
Kind: promise. State: fixed.

**Showed.** On an overloaded machine, in `tests/faults/test_sick_workers.py`: the worker finished 37 more tasks.

**Cause.** One measurement of 0.2 s took it back, if that came to a quarter of the speed that the others had had when it was
set aside. On a busy machine theirs can have been 24%, and its own varies between 4% and 13%.

**Fix.** Such a measurement now only leads to a second, beside the panel, in which it needs half their speed. Another symptom
in between does not make the slowness forgotten.

**Cost.** A worker that stays between a quarter and a half of the others' speed is not taken back, and has the panel spin for
0.2 s every 3 s.

**Test.** `crates/simulator/scenarios/slow-worker-measures-better.txt`
