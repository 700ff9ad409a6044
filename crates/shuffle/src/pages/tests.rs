use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use arrow::compute::concat_batches;
use holdfast_protocol::{ErrorCode, Segment, keys};
use object_store::ObjectStoreExt;

use super::*;
use crate::StoreAccess;
use crate::testing::{attempt, memory_store, query};

fn rows(count: usize, text_bytes: usize) -> RecordBatch {
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..count as i64));
    let texts = StringViewArray::from_iter_values((0..count).map(|row| format!("{row:0text_bytes$}")));
    RecordBatch::try_from_iter([("number", numbers), ("text", Arc::new(texts))]).unwrap()
}

async fn write(access: &StoreAccess, batch: &RecordBatch, page_rows: usize) -> Segment {
    let limits = PageLimits { page_rows, page_bytes: 1 << 20, inline_bytes: 4096 };
    let mut writer = PageWriter::new(access.clone(), &query(), attempt(0, 0), batch.schema(), limits);
    for start in (0..batch.num_rows()).step_by(700) {
        writer.write(&batch.slice(start, 700.min(batch.num_rows() - start))).await.unwrap();
    }
    let WrittenPages { pages, rows, .. } = writer.finish().await.unwrap();
    Segment { output: attempt(0, 0), pages: pages.count, rows, inline: pages.inline }
}

async fn read(access: &StoreAccess, segment: &Segment) -> Result<Vec<Page>, ErrorCode> {
    let object = PageObject::open(access.store.clone(), &query(), segment).await.map_err(|error| error.code)?;
    let pages = (0..segment.pages).map(|number| object.page(number));
    futures::future::try_join_all(pages).await.map_err(|error| error.code)
}

fn joined(pages: &[Page]) -> RecordBatch {
    let batches: Vec<_> = pages.iter().flat_map(|page| page.batches().unwrap()).collect();
    concat_batches(&batches[0].schema(), &batches).unwrap()
}

#[tokio::test]
async fn a_small_result_is_inline_and_an_empty_one_has_no_pages() {
    let (access, batch) = (memory_store(), rows(3, 5));
    let segment = write(&access, &batch, 2).await;
    assert!(segment.inline.is_some());
    assert_eq!(joined(&read(&access, &segment).await.unwrap()), batch);
    assert_eq!(write(&access, &rows(0, 5), 2).await.pages, 0);
    assert!(access.store.head(&keys::pages(&query(), attempt(0, 0)).into()).await.is_err());
    assert!(Page::empty(&batch.schema()).unwrap().batches().unwrap().is_empty());
}

#[tokio::test]
async fn pages_are_full_and_carry_only_their_own_strings() {
    let (access, batch) = (memory_store(), rows(2500, 100));
    let pages = read(&access, &write(&access, &batch, 1000).await).await.unwrap();
    assert_eq!(pages.iter().map(|page| page.rows).collect::<Vec<_>>(), [1000, 1000, 500]);
    assert!(pages[0].ipc.len() < 1000 * 130);
    assert_eq!(joined(&pages), batch);
}

#[tokio::test]
async fn wide_rows_make_short_pages_and_a_large_object_goes_up_in_parts() {
    let (access, batch) = (memory_store(), rows(2000, 10_000));
    let pages = read(&access, &write(&access, &batch, 1000).await).await.unwrap();
    assert!(pages.iter().all(|page| page.ipc.len() < (1 << 20) + 4096));
    assert_eq!(joined(&pages), batch);
}

#[tokio::test]
async fn a_damaged_or_missing_object_is_an_error() {
    let access = memory_store();
    let segment = write(&access, &rows(2500, 100), 1000).await;
    let path = keys::pages(&query(), segment.output).into();
    let intact = access.store.get(&path).await.unwrap().bytes().await.unwrap();
    let mut flipped = intact.to_vec();
    flipped[2000] ^= 1;
    for damaged in [flipped.into(), intact.slice(..intact.len() - 32), intact.slice(..8)] {
        access.store.put(&path, damaged.into()).await.unwrap();
        assert_eq!(read(&access, &segment).await, Err(ErrorCode::OutputLost));
    }
    access.store.delete(&path).await.unwrap();
    assert_eq!(read(&access, &segment).await, Err(ErrorCode::OutputLost));
}
