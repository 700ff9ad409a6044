//! Cache warm-up: a new worker fetches what its peers read most, before a query has to wait for it.
//!
//! The bytes are read from those peers, or else read from the store, under the same checks as for any scan. So a
//! list that is stale or wrong can cost time and nothing else.

use std::cmp::Reverse;
use std::collections::HashMap;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use holdfast_tables::error::Result;
use holdfast_tables::file::PinnedFile;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fetch::flights::Subscription;
use crate::{CachePeers, ScanReader};

const MOST_COLUMNS: usize = 8192;
const MOST_BYTES: u64 = 2 << 30;
const ROW_GROUPS_AT_ONCE: usize = 12;

/// The columns that one worker has used most, for their size.
#[derive(Debug, Serialize, Deserialize)]
pub struct HotColumns(Vec<HotColumn>);

impl HotColumns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HotColumn {
    file: PinnedFile,
    row_group: usize,
    field: usize,
    bytes: u64,
    uses: u32,
}

/// Columns of one row group, which are fetched together.
#[derive(Debug, PartialEq)]
struct RowGroupFetch {
    file: PinnedFile,
    row_group: usize,
    fields: Vec<usize>,
}

impl ScanReader {
    pub fn hot_columns(&self) -> HotColumns {
        let entries = self.columns.disk().into_iter().flat_map(|disk| disk.entries());
        let columns = entries.map(|((_, row_group, field), entry)| HotColumn {
            file: entry.file.clone(),
            row_group,
            field,
            bytes: entry.bytes() as u64,
            uses: entry.uses(),
        });
        HotColumns(hottest(columns.collect()))
    }

    /// Returns the number of row groups that it fetched from.
    pub async fn warm_up(&self, peers: Vec<HotColumns>, cache_peers: CachePeers) -> usize {
        // The peers take turns at being asked first.
        let in_turn = |turn| {
            cache_peers.iter().cycle().skip(turn % cache_peers.len().max(1)).take(cache_peers.len()).cloned().collect()
        };
        let fetches = stream::iter(fetches(peers).into_iter().enumerate());
        let fetches = fetches.map(|(turn, fetch)| self.with_cache_peers(in_turn(turn)).run_fetch(fetch));
        fetches.buffer_unordered(ROW_GROUPS_AT_ONCE).filter(|outcome| std::future::ready(outcome.is_ok())).count().await
    }

    async fn run_fetch(self, RowGroupFetch { file, row_group, mut fields }: RowGroupFetch) -> Result<()> {
        let footer = self.footers.get(&file).await?;
        let Some(disk) = self.columns.disk() else { return Ok(()) };
        let Some(group) = footer.row_groups.iter().find(|group| group.index == row_group) else { return Ok(()) };
        fields.retain(|&field| field < footer.field_count() && !disk.has(&(footer.fingerprint, row_group, field)));
        try_join_all(self.columns.subscribe(&footer, *group, &fields).iter().map(Subscription::chunks)).await.map(drop)
    }
}

fn hottest(mut columns: Vec<HotColumn>) -> Vec<HotColumn> {
    columns.sort_by_key(|column| Reverse((u64::from(column.uses) << 30) / column.bytes.max(1)));
    let mut total = 0u64;
    let fits = |column: &HotColumn| {
        total = total.saturating_add(column.bytes);
        total <= MOST_BYTES
    };
    columns.into_iter().take(MOST_COLUMNS).take_while(fits).collect()
}

/// What only one peer reads is that peer's own share of the tables. What two read, any worker is likely to be asked
/// for: on a small fleet that is all the hot data, and on a large one little more than the dimension tables.
fn fetches(peers: Vec<HotColumns>) -> Vec<RowGroupFetch> {
    let needed = peers.len().min(2);
    let mut copies = HashMap::<_, Vec<HotColumn>>::new();
    for column in peers.into_iter().flat_map(|peer| peer.0) {
        copies.entry((column.file.clone(), column.row_group, column.field)).or_default().push(column);
    }
    let shared = copies.into_values().filter(|copies| copies.len() >= needed).map(|copies| HotColumn {
        uses: copies.iter().fold(0, |uses, copy| copy.uses.saturating_add(uses)),
        ..copies[0].clone()
    });
    let columns = hottest(shared.collect());
    let mut fields =
        columns.iter().map(|column| ((column.file.clone(), column.row_group), column.field)).into_group_map();
    let fetch = |column: &HotColumn| {
        let fields = fields.remove(&(column.file.clone(), column.row_group))?;
        Some(RowGroupFetch { file: column.file.clone(), row_group: column.row_group, fields })
    };
    columns.iter().filter_map(fetch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdfast_tables::file::Version;

    #[test]
    fn what_two_peers_read_is_fetched_hottest_first() {
        let file = PinnedFile {
            url: "s3://lake/t/a".into(),
            size: 1000,
            version: Version::Commit(1, Default::default()),
            grant: None,
        };
        let peer = |columns: &[(usize, usize, u32)]| {
            let column =
                |&(row_group, field, uses)| HotColumn { file: file.clone(), row_group, field, bytes: 10, uses };
            HotColumns(columns.iter().map(column).collect())
        };
        let peers =
            vec![peer(&[(0, 0, 1), (1, 0, 9), (1, 1, 2), (2, 0, 99)]), peer(&[(0, 0, 1), (1, 0, 9), (1, 1, 2)])];
        let fetch = |row_group, fields| RowGroupFetch { file: file.clone(), row_group, fields };
        assert_eq!(fetches(peers), [fetch(1, vec![0, 1]), fetch(0, vec![0])]);
    }
}
