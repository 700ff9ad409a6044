# Damaged spills and pages, and folders that were not what they seemed

An independent check flipped one bit in a spill file and got a wrong total in 11 runs of 24. It also found a Parquet
file whose checksums we ignored, and a table of which we read 100 rows of 1,100. Our own tests had flipped bits only in
formats of our own (outputs, pages and the cache), and had listed only file names that we had thought of.

## Spills
DataFusion writes its spills as Arrow IPC, and lets us supply the files. Ours are cut into frames of 128 KiB.

The checksums stay in memory and not in the file. A checksum beside its frame cannot tell a file that was cut off at the
end of a frame from a whole one, nor a frame that was written in the wrong place. The price is 192 KiB for each GiB
spilled. A spill never outlives its process, so nothing else needs them. The file's path is not given to DataFusion, so
no operator can read round the check. A bad frame is `DISK_FAILED`, which ends the attempt and not the query.

## Parquet's page checksums
The `parquet` crate verifies them if its feature `crc` is on. We read the page headers ourselves, in about 70 lines,
for two reasons. The feature would have rebuilt DataFusion in every checkout. And the decoder sees a page only after
it has entered the disk cache, with a checksum of ours that vouches for the damaged bytes, and from there its peers'.
Checked as it arrives, a bad column is fetched once more, and only a second failure blames the file.

Files without checksums, which is pyarrow's default, are as exposed as before.

## Which files are data
The old rule listed the endings that are Parquet and passed over the rest, so Spark's `part-0.c000` vanished. It is now
the other way round: a file is data unless it is known not to be, and if it is not Parquet the query fails and names it.
The price is that `logo.png` in a table is an error. `a.parquet.bak` would be counted twice by the new rule and left
out by the old, so it is refused. The log of Spark's streaming sink is followed, and Hive's ACID folders are refused.
Databricks' `_committed_*` files were passed over at first, and are [now followed](bugs/tables/known-08-databricks-and-large-integers.md).

The tests write these files with pyarrow, imitating Spark's marks and log. No real Spark runs in them.

## Partition folders
We used to keep `007` as text, so as not to lose its zeros, and `7.5` too. The cost was that `max(rate)` gave `'7.5'`
beside 27.5. Either choice surprises somebody, and we now make Spark's, because Spark wrote most such folders. Plain
fractions become decimals where Spark makes doubles, since the text is exact.

## Spark's legacy calendar
Dates are converted. Timestamps before 1900 depend on Java's old offsets for the writer's zone, which Spark ships as
tables; we convert them for UTC and refuse them by name otherwise. A bound in a footer that the conversion would change
is treated as unknown, so that pruning cannot hide the rows.

## A bare name
With no namespace configured, a bare name meant "the only table so called, in any namespace". After production's table
was dropped that was staging's. A name now depends on its schema and on nothing else in the catalog.
