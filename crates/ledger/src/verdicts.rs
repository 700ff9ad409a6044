//! What became of each write, for as long as the collector needs that to tell its files from garbage.
//!
//! A write's verdict is kept in the same step that retires it, and outlasts its expiry if no sweep has got there yet.

use std::sync::Arc;

use holdfast_protocol::keys::names_a_table;
use holdfast_protocol::{QueryId, QueryLog};

use crate::kv::{Read, Write};
use crate::outline::Outline;
use crate::stored::{Stored, Unpacked, pack_inline};
use crate::{Ledger, LedgerError, format, keys, shrink};

/// Enough to name the winners of some 100,000 tasks. Of more, all files are kept.
const MOST_BYTES: usize = 512 << 10;

/// `None` for a query that only reads.
pub(crate) async fn put(log: &QueryLog) -> Result<Option<Write>, LedgerError> {
    let Some(change) = &log.acceptance.change else { return Ok(None) };
    let verdict = QueryLog { acceptance: Arc::new(log.acceptance.outline()), segments: Vec::new(), ..shrink(log) };
    let packed = match pack_inline(&verdict).await? {
        packed if packed.len() <= MOST_BYTES => packed,
        _ => pack_inline(&log.outline()).await?,
    };
    Ok(Some(Write::Put(keys::verdict(&log.id, &change.token), format::encode(&Stored::Inline(packed)))))
}

impl Ledger {
    /// The query and the token of each.
    pub async fn verdicts(&self) -> Result<Vec<(QueryId, String)>, LedgerError> {
        let [pairs] = self.kv.read_each([Read::Keys(keys::VERDICT.into())]).await?;
        let names = pairs.iter().filter_map(|pair| pair.key.strip_prefix(keys::VERDICT)?.split_once('.'));
        let ours = names.filter(|(_, token)| names_a_table(token));
        Ok(ours.filter_map(|(query, token)| Some((query.parse().ok()?, token.into()))).collect())
    }

    /// The write's log, with no more than how it ended and which attempts it prepared.
    pub async fn verdict(&self, query: &QueryId, token: &str) -> Result<Option<QueryLog>, LedgerError> {
        let [mut found] = self.kv.read_each([Read::Get(keys::verdict(query, token))]).await?;
        let Some(pair) = found.pop() else { return Ok(None) };
        let (Unpacked::Whole(log) | Unpacked::Outline(log)) = self.unpack(query, format::decode(&pair.value)?).await?;
        Ok(Some(log))
    }

    pub async fn remove_verdict(&self, query: &QueryId, token: &str) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::verdict(query, token))]).await
    }
}
