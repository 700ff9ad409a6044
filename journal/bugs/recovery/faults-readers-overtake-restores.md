# After a loss, a few readers now and then send the store twice the requests that restoring its outputs takes
Kind: promise. State: fixed.

**Found by** its test, which failed in 1 of 24 runs.

**Showed.** 811 requests for 400 outputs, where about 403 are usual. Only 367 outputs were restored. The answer was right.

**Cause.** Restores were stopped once fewer than 512 direct reads were left. If lineage was traced near their end, as when the readers were defined,
each reader fetched the last outputs from the store, though those were on their way to a worker.

**Fix.** Restores of small outputs, once begun, go on until none is left to the store.

**Test.** `tests/faults/test_restored_outputs.py::test_a_few_readers_do_not_each_ask_the_store_for_every_small_output`, which now forces that order
