# Many expressions over the columns of a large dimension ran a worker out of memory
Kind: promise. State: fixed.

**Found by** an independent test, before any release had it.

**Showed.** Forty expressions such as `max(name || '1')` over a join's table of 200,000 rows failed on a worker of 512 MiB. The build without encoded columns ran the query.

**Cause.** Each expression's results for a dictionary had a limit of 32 MiB, and their sum had none. They were reserved as memory that cannot be spilled, which may take all that the worker has free.
They were also charged by their lengths, though the start of a text keeps the whole text in memory.

**Fix.** Results for more than a batch's values are kept only while the task holds at most a quarter of its share. Otherwise the rows are evaluated. Results are compacted, and charged what they then hold.

**Test.** `tests/test_encoded_memory.py::test_many_expressions_leave_most_of_the_memory_to_the_rows`
