//! What stays in the ledger itself of a value that is moved to the store.
//!
//! The store may lose an object. The outline then still says whose query it is, who owns it, how many pages it has
//! published and whether it has ended, which is enough to show it, to cancel it, to fail it and to let it expire.

use std::sync::Arc;

use bytes::Bytes;
use holdfast_protocol::{Acceptance, Access, Change, Entry, Profile, QueryLog, Record, Segment, StageId};
use sha2::{Digest, Sha256};

use crate::shrink;

const KEPT_SQL_BYTES: usize = 240;

pub(crate) trait Outline {
    /// A stand-in whose size does not depend on the query's text, plan or result.
    fn outline(&self) -> Self;
}

/// The SQL as an outline has it.
pub fn abridge(sql: &str) -> String {
    abridge_to(sql, KEPT_SQL_BYTES)
}

/// All of a short text. Of a longer one, its start and enough to tell it from any other.
pub fn abridge_to(sql: &str, bytes: usize) -> String {
    if sql.len() <= bytes {
        return sql.into();
    }
    format!("{}... -- SHA-256 {}", &sql[..sql.floor_char_boundary(bytes)], hex::encode(Sha256::digest(sql)))
}

/// Ends a list of names from which some are left out.
pub(crate) const AND_MORE: &str = "...";

pub(crate) fn abridge_names(names: &[String], mut bytes: usize) -> Vec<String> {
    let fits = |name: &&String| bytes.checked_sub(name.len()).map(|left| bytes = left).is_some();
    let mut kept: Vec<String> = names.iter().take_while(fits).cloned().collect();
    kept.extend((kept.len() < names.len()).then(|| AND_MORE.into()));
    kept
}

impl Outline for Acceptance {
    fn outline(&self) -> Self {
        let change = self.change.clone().map(|change| Change { intent: Bytes::new(), ..change });
        let (sql, context, origin) = (abridge(&self.sql), self.context.clone(), self.origin.clone());
        let access = Access { tables: abridge_names(&self.access.tables, KEPT_SQL_BYTES), ..self.access.clone() };
        let columns = if change.is_some() { self.columns.clone() } else { Vec::new() };
        Self { sql, context, origin, change, access, columns, schema: Bytes::new(), plan: Bytes::new(), ..*self }
    }
}

impl Outline for Record {
    fn outline(&self) -> Self {
        let entries = self.entries.iter().filter_map(|entry| match entry {
            Entry::Accepted(acceptance) => Some(Entry::Accepted(Arc::new(acceptance.outline()))),
            Entry::Published(segments) => Some(Entry::Published(total(segments).into_iter().collect())),
            Entry::Prepared(_) => Some(Entry::Prepared(Vec::new())),
            Entry::Claimed { .. } | Entry::Noted(_) | Entry::Withdrawn | Entry::Progress(_) | Entry::Ended(_) => {
                Some(entry.clone())
            }
            _ => None,
        });
        Self { writer: self.writer, entries: entries.collect() }
    }
}

impl Outline for QueryLog {
    fn outline(&self) -> Self {
        Self {
            acceptance: Arc::new(self.acceptance.outline()),
            segments: total(self.segments.iter().map(|(_, segment)| segment)).map(|all| (0, all)).into_iter().collect(),
            prepared: self.prepared.as_ref().map(|_| Vec::new()),
            has_gap: true,
            ..shrink(self)
        }
    }
}

impl Outline for Profile {
    fn outline(&self) -> Self {
        Self { stats: self.stats, ..Self::default() }
    }
}

/// Good for counting only. But a write's one page is kept, since a write cannot be run again for it.
fn total<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Option<Segment> {
    let kept = |segment: &Segment| segment.inline.clone().filter(|_| segment.output.task.stage == StageId::OF_COUNT);
    let counts = segments.into_iter().map(|segment| Segment { inline: kept(segment), ..*segment });
    counts.reduce(|all, next| Segment {
        pages: all.pages.saturating_add(next.pages),
        rows: all.rows + next.rows,
        ..all
    })
}
