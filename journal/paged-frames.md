# Any frame, column by column, in any memory

## The problem
Our window operator knew a few functions over a few frames. Any other call sent its whole window to DataFusion's, which makes a `ScalarValue` for each row: a moving
average of doubles, a `FILTER`, `1 PRECEDING` as an end, a `RANGE` of hours. [Computed frames](frames.md) set up an aggregate for each partition, and held the
partition without telling any pool. A frame from the current row to the end failed for size.

## The choice
| option for a partition that does not fit | |
|---|---|
| A cursor on the disk for each end of the frame | Not built. Offsets that are computed from the row move both ways, and `EXCLUDE` needs two more cursors. |
| Sort it backwards, for frames that run to the end | Not built. It serves one kind of frame. |
| **Pages** | The call's columns go to the disk a batch at a time. An edge is a search among the pages' last values and then in one page. A frame is the end of one page, a range of whole pages, and the start of another: three segment trees. |

Each question is asked for a batch of rows and answered page by page, and the last six pages stay. Many small partitions in memory are simply one page, so both
cases run the same code (`functions/window/`). DataFusion's constant frames are translated to it, and the quicker operators hand over to it when memory is refused.

Aggregates with a state of their own now move a queue of two stacks over typed states, and make one array for many rows.

| CPU seconds, 2 million rows, the better of two runs on a busy machine | before | after | DuckDB |
|---|---:|---:|---:|
| `avg` of doubles, 30 rows back | 1.21 | 0.28 | 0.58 |
| `var_pop`, 6 rows back, 250,000 partitions | 2.11 | 0.51 | 0.98 |
| `sum`, from 30 rows back to 1 back | 1.65 | 0.35 | 0.58 |
| `sum` over the last hour | 3.52 | 0.63 | 3.07 |
| A running `sum` with a `FILTER` | 3.03 | 0.67 | 1.10 |
| `avg` of the others, 250,000 partitions | 1.82 | 0.63 | 1.01 |
| `max_by`, 100 rows back | 4.51 | 0.61 | 0.85 |

## What to watch
- A block of the tree may overflow although no frame holds all of it. The tree then stops growing, and frames are made of smaller blocks.
- A sum of doubles is now rounded in an order that depends on where batches end. Such a stage was [volatile](volatile-stages.md) already. The test against DataFusion
  used to demand the same last bit, and now uses eighths.
- A result that grows with its frame, as `array_agg`'s does, would be made for a whole partition at once. So such a call is charged 32 KB a row, which pages all but small partitions.
- Large offsets that jump at random read every page for each batch. That finishes, slowly.

## The last kinds
`lag` and `lead` of any arguments, and `ntile`, look things up in the same pages. With `DISTINCT`, a frame that reaches an end of its partition counts only the row
of each value that is nearest to that end, which a sort finds. Any other constant frame keeps one set of values, row by row, and that must fit in memory. Exact sums beyond 10^37 also go row by row.
