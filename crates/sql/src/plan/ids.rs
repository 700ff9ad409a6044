//! Names that are unique in a query, so that no rewrite can take one column for another.

use datafusion::common::Column;

#[derive(Clone, Debug, Default)]
pub struct ColumnIds {
    next: u32,
}

impl ColumnIds {
    pub fn number(&mut self) -> u32 {
        self.next += 1;
        self.next
    }

    /// The hint only makes `EXPLAIN` readable.
    pub fn fresh_name(&mut self, hint: &str) -> String {
        const MAX_HINT_CHARS: usize = 40;
        let hint: String = hint.chars().take_while(|c| *c != '#').take(MAX_HINT_CHARS).collect();
        format!("{hint}#{}", self.number())
    }

    pub fn fresh(&mut self, hint: &str) -> Column {
        Column::new_unqualified(self.fresh_name(hint))
    }
}
