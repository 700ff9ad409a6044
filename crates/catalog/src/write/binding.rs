//! A [`Plan`] as the binder of its statement sees it.

use std::fmt;

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use holdfast_connector::{CompactionSource, Layout, RowSource, TableName, TableRead, WritePlan};
use holdfast_tables::error::Result;

use super::Plan;

#[async_trait]
impl WritePlan for Plan {
    fn changes_anything(&self) -> bool {
        self.intent.changes_anything()
    }

    fn is_repeat(&self) -> bool {
        self.intent.earlier_count.is_some()
    }

    fn cascades_to(&self) -> Vec<TableName> {
        self.intent.cascades_to()
    }

    fn layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    fn take_layout(&mut self) -> Option<Layout> {
        self.layout.take()
    }

    fn change_rows_of(&mut self, pinned: &dyn TableProvider) -> Result<RowSource> {
        self.row_source(pinned)
    }

    fn record_scans(&mut self, scans: &[TableRead]) {
        self.intent.record_scans(scans);
    }

    fn record_read(&mut self, pinned: &dyn TableProvider, has_same_name: bool) -> Result<()> {
        self.intent.record_read(pinned, has_same_name)
    }

    async fn choose_files(
        &mut self,
        pinned: &dyn TableProvider,
        read: Option<TableRead>,
    ) -> Result<Option<CompactionSource>> {
        self.compaction_source(pinned, read).await
    }

    fn token(&self) -> &str {
        &self.intent.token
    }

    fn encode(&self) -> Result<Bytes> {
        self.intent.encode()
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.intent.fmt(f)
    }
}
