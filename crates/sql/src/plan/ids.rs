//! Names that are unique in a query, so that no rewrite can take one column for another.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::logical_expr::Aggregate;

#[derive(Clone, Debug, Default)]
pub struct ColumnIds {
    next: u32,
    /// The names of stored columns that look like fresh ones, as `phone#2` does.
    taken: HashSet<String>,
}

/// Whether a rewrite, ours or DataFusion's, may give this name to a column of its own: `__partial_0`, `__common_expr_1`.
pub fn is_reserved_name(name: &str) -> bool {
    name == Aggregate::INTERNAL_GROUPING_ID || name.starts_with("__") && name.ends_with(|c: char| c.is_ascii_digit())
}

impl ColumnIds {
    /// No fresh name will be this one.
    pub fn avoid(&mut self, name: &str) {
        self.taken.extend(name.contains('#').then(|| name.to_owned()));
    }

    pub fn number(&mut self) -> u32 {
        self.next += 1;
        self.next
    }

    /// The hint only makes `EXPLAIN` readable.
    pub fn fresh_name(&mut self, hint: &str) -> String {
        const MAX_HINT_CHARS: usize = 40;
        let hint: String = hint.chars().take_while(|c| *c != '#').take(MAX_HINT_CHARS).collect();
        loop {
            let name = format!("{hint}#{}", self.number());
            if !self.taken.contains(&name) {
                return name;
            }
        }
    }

    pub fn fresh(&mut self, hint: &str) -> Column {
        Column::new_unqualified(self.fresh_name(hint))
    }
}
