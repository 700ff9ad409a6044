//! Writes a run, with one table in memory at a time. The index goes last, so a run that has one is whole.

use std::mem::take;
use std::sync::Arc;

use object_store::{ObjectStore, ObjectStoreExt};
use prost::Message;

use super::bloom;
use super::manifest::RunInfo;
use super::objects::{self, Place};
use super::run::{Block, Entry, Index, Span};
use crate::{LedgerError, keys};

// Unit tests use tiny blocks and tables, so that they cross many boundaries.
const BLOCK_BYTES: usize = if cfg!(test) { 200 } else { 64 << 10 };
const TABLE_BYTES: usize = if cfg!(test) { 500 } else { 2 << 20 };

pub struct RunWriter<'a> {
    store: &'a Arc<dyn ObjectStore>,
    info: RunInfo,
    block: Block,
    block_bytes: usize,
    table: Vec<u8>,
    /// Those of the table that is being made.
    blocks: Vec<Span>,
    id_hashes: Vec<u128>,
    tables: Vec<Span>,
}

impl<'a> RunWriter<'a> {
    pub fn new(store: &'a Arc<dyn ObjectStore>, info: RunInfo) -> Self {
        let (block, block_bytes, table, blocks, id_hashes, tables) = Default::default();
        Self { store, info, block, block_bytes, table, blocks, id_hashes, tables }
    }

    /// Keys must come in ascending order.
    pub async fn push(&mut self, entry: Entry) -> Result<(), LedgerError> {
        self.info.last_ended_at_us = self.info.last_ended_at_us.max(entry.ended_at_us);
        self.id_hashes.extend(entry.key.starts_with(keys::ENDED).then(|| bloom::hash(&entry.key)));
        self.block_bytes += entry.encoded_len();
        self.block.entries.push(entry);
        if self.block_bytes >= BLOCK_BYTES {
            self.end_block();
            // A long merge must not keep its thread from the node's other tasks.
            tokio::task::yield_now().await;
        }
        if self.table.len() >= TABLE_BYTES { self.end_table().await } else { Ok(()) }
    }

    pub async fn finish(mut self) -> Result<RunInfo, LedgerError> {
        self.end_block();
        self.end_table().await?;
        let index = objects::pack(&Index { spans: self.tables, ..Index::default() });
        self.store.put(&objects::index(&self.info.name), index.into()).await?;
        Ok(self.info)
    }

    fn end_block(&mut self) {
        let block = take(&mut self.block);
        let Some((first, last)) = block.entries.first().zip(block.entries.last()) else { return };
        let place = Place::append(&mut self.table, &objects::pack(&block));
        self.blocks.push(Span { first: first.key.clone(), last: last.key.clone(), place });
        self.block_bytes = 0;
    }

    async fn end_table(&mut self) -> Result<(), LedgerError> {
        let footer = Index { spans: take(&mut self.blocks), filter: bloom::build(&take(&mut self.id_hashes)) };
        let Some((first, last)) = footer.spans.first().zip(footer.spans.last()) else { return Ok(()) };
        let place = Place::append(&mut self.table, &objects::pack(&footer));
        self.store.put(&objects::table(&self.info.name, self.tables.len()), take(&mut self.table).into()).await?;
        self.tables.push(Span { first: first.first.clone(), last: last.last.clone(), place });
        Ok(())
    }
}
