# A "not found" that was out of date

## The problem
A fault test failed once, on an overloaded machine. One worker was cut off from the others, the store was well, and a query
ended with `OUTPUT_LOST`: pages had been published, and an output that they rested on was said to be gone. Those outputs are
[saved before the first page](volatile-stages.md), so only the store could have lost one.

## The cause
A reader that cannot reach a holder tries the store, whether or not it has been told that the output is there. "Not found" is
then normal, and counts as a loss only if the directory says that the output is saved. But the reader looked at the directory
when it *handled* the answer, not when it *asked*:

1. The reader asks the store, which has nothing yet.
2. The holder saves the output, and the owner tells the reader so.
3. The reader, which was busy, takes in that news first and the store's answer second. It reports that the store has lost
   the output.

The owner believed it, and dropped the output. For most outputs that is a needless rebuild. For a sealed one it fails the query.
No answer could be wrong.

We found this by reading, since the log shows only the first miss of each report. A unit test now makes the three steps and
gets the false report without the fix. We cannot prove that it is what happened in that one run. The
[independent check](independent-check.md) would not have objected: it damages saved outputs on purpose, and so allows that error.

## The fix
News of a save calls off a request to the store that is under way, and the store is asked again.

The owner could also distrust the report while a live holder has a copy, and have it saved again. That would survive a store
that really does lose an object, but it lets an output go from saved back to unsaved, which the seal assumes never happens.
Not built then; [it is now](bugs/recovery/known-output-lost-beside-its-holder.md), without that step back.

## What we got wrong
- Our first regression test passed without the fix. It left the reader idle, and an idle reader takes the store's answer first.
  The reader has to be away, handing rows to its task.
- The simulator could never have found this. Its reader is a model, in which the store answers in the instant that it is asked.
