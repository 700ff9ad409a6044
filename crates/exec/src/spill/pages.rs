//! Batches on the disk that can be read back in any order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use holdfast_functions::window::PageStore;
use holdfast_shuffle::{Body, Draft, Layout, Route, Staging, without_slack};

use super::SpilledBytes;
use super::files::{Contents, Folder, Frame};

pub struct PageFile {
    contents: Contents,
    layout: Option<Layout>,
    /// The blocks of each page, each with its number of rows.
    pages: Vec<Vec<(u32, Frame)>>,
    counter: Arc<SpilledBytes>,
}

impl PageFile {
    pub fn new(context: &TaskContext) -> Result<Self> {
        let config = context.session_config();
        let (folder, counter) = (config.get_extension::<Folder>().zip(config.get_extension()))
            .ok_or_else(|| internal_datafusion_err!("a task has nowhere to spill to"))?;
        Ok(Self { contents: folder.create()?, layout: None, pages: Vec::new(), counter })
    }
}

impl PageStore for PageFile {
    fn put(&mut self, columns: Vec<ArrayRef>) -> Result<()> {
        let page = RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("", column, true)))?;
        self.layout.get_or_insert_with(|| Layout::new(page.schema()));
        let (mut staging, mut blocks) = (Staging::new(page.schema(), 1), Vec::new());
        staging.append(&page, &Route::Partition(0))?;
        staging.drain(|Draft { body, .. }| {
            self.counter.0.fetch_add(body.bytes.len() as u64, Relaxed);
            blocks.push((body.rows, self.contents.append(body.bytes)?));
            Result::<()>::Ok(())
        })?;
        self.pages.push(blocks);
        Ok(())
    }

    fn get(&mut self, page: usize) -> Result<Vec<ArrayRef>> {
        let blocks = self.pages[page].iter().map(|(rows, frame)| Ok((*rows, self.contents.read(*frame)?)));
        let blocks = blocks.collect::<Result<Vec<_>>>()?;
        let mut bodies: Vec<_> = blocks.iter().map(|(rows, bytes)| Body { rows: *rows, bytes }).collect();
        let page = self.layout.as_ref().expect("a page was put").decode(&mut bodies);
        Ok(page.map_err(|error| DataFusionError::External(Box::new(error)))?.columns().to_vec())
    }

    fn detached(&self, values: ArrayRef) -> Result<ArrayRef> {
        Ok(Arc::clone(without_slack(&RecordBatch::try_from_iter([("", values)])?)?.0.column(0)))
    }
}
