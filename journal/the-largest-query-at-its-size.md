# The largest query, at its size

## The question
The customer's largest query lasts 40 minutes, reads 15 TB and shuffles 5 TB. [The rehearsal](rehearsal.md) had a quarter of the workers and a quarter of the time.
Does it finish on 256 workers with the right answer, under `largest-query`, with two slow workers and the loss of its owner? And how far over the ideal is it? The aim is 1.15.
One machine cannot give 256 workers a core and a link each.
