# A result that waits for its reader

## The problem
One `SELECT` over a join that fans out wrote 1.7 GB of pages in about a second, with none readable. A test of our own wrote
41 GB in two minutes, and filled the disk of the machine that it ran on.

## Options
| option | verdict |
|---|---|
| The owner launches no more result tasks | Not enough: one task can write without end. |
| The owner tells tasks to pause when their reports show too much | Not built. Reports come every 0.3 to 0.9 s, which at that rate is gigabytes. |
| Publish pages from a running task | Not built. If its worker then dies, the rest must come from a second attempt that may order its rows otherwise. |
| **Each attempt has an allowance, and stops by itself** | Chosen. The owner raises allowances while the unread bytes stay within the limit. |

Since a task's pages are published only when it has finished, a strict pause would deadlock with a reader that waits for
page 0. So while a reader waits, the first task goes on. That leaves an endless result with a patient client unbounded, and
for that there is a default limit of 64 GiB on a result.

## A mistake
We took a reader to be waiting when it asked for a page beyond those published. But the latest page is held back until it is
known whether it is the last, so a reader waits one page earlier. The first test on real processes hung there for good, with
15 pages published and three tasks paused.

## Limits are part of the acceptance
The file is read by the coordinator that accepts the query, and the limits go into the log. So a successor with another
file, or none, holds the query to the same ones. CPU time and bytes are summed over winners and running attempts only:
an error that is not retryable must not be caused by a reclaim.
