# Telling that an Iceberg file was overwritten

**The problem.** A query must give the old answer or `SNAPSHOT_GONE` if a file is overwritten under it. A manifest records no ETag and no checksum,
and [its size may be wrong](bugs/tables/tables-wrong-size-in-a-manifest.md). So [an overwrite of the same size](bugs/tables/tables-overwrite-that-fits-the-manifest.md) was read.

## What identifies the version
Only the last was built.

| option | what is wrong with it |
|---|---|
| Each file's ETag, asked for before acceptance | A request for each file, and the coordinator never sees the files of a scan that workers plan |
| Refuse a file that is later than its manifest list | It refuses every copied or restored table for good |
| **Refuse a file that is later than the query's acceptance** | It needs two clocks to agree, and the same bytes may be written twice |

## The clocks
Wrong clocks must fail nothing. The first rule, for files of another size, compared the store's time with the coordinator's, and so did fail queries.

- **The query's age, sent with each task**, needs no wall clock. But a worker that is frozen with the task in its socket takes the query for younger than it is, and misses the overwrite.
- **The store's own clock** (chosen). A bucket's answer has a `Date`. The coordinator takes it from its read of the manifest list, and sends each scan the difference from its own clock.
  That is zero if they agree, so equal scans stay equal. If its clock has jumped since that read, it sends none, and nothing is checked.
- **A disk tells no time**, and a file's there is that of its inode's last change, [which nobody can set back](bugs/tables-overwrite-that-keeps-its-time.md). Its clock is taken for the node's, unless the manifest list lies in the future. A file whose own time does is [not checked](bugs/tables/tables-file-with-a-future-time.md).

A file of the right size must also be later than its manifest list. So a table that nobody has copied or touched is never refused, whatever the clocks say.

## The same bytes again
An upload that timed out can arrive after its repeat. Our own writer must not fail readers so, and a conditional upload is not honoured by every store.
Each Parquet file that we write therefore has its own name in its footer, as `holdfast.file-name`, and such a file's time is ignored. Another of ours in its place has another name.

Another engine's late upload, or a restore of the bucket, fails the queries that were accepted before it and have not opened the file yet. The error is retryable.

## What it does not see
- An overwrite of the same size within a bucket's second of the acceptance, or two seconds if the clocks disagree. The query then reads what one that was sent so much later would.
- On a disk, an overwrite that comes while the coordinator's clock is wrong or the worker's is behind.
- An overwritten manifest or deletion vector, and a partial result that a later query has made of the new contents.

On a disk whose clock is ahead of the coordinator's, a file that is newer than that difference, beneath a manifest list that is older, is still refused by a worker with the disk's clock, until the difference has passed.
