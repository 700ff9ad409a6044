//! Walks a table's chains past the rows that have a match already, for a join that asks only whether each has one.

use super::table::{END, Link, SHORT_CHAIN, Table};

#[derive(Default)]
pub struct Unmatched {
    /// For each matched row, a later row of its chain with only matched rows in between. It stays empty until a long run
    /// of matched rows is met.
    shortcuts: Vec<Link>,
}

impl Unmatched {
    /// The first row from `start` on that is not `matched`. As in a union-find, the path to it is compressed, so a long
    /// run of matched rows is walked only once.
    pub fn first_from(&mut self, start: Link, table: &Table, matched: &[u8]) -> Link {
        let is_matched = |link: Link| link != END && matched[link as usize - 1] == 1;
        let mut link = start;
        if self.shortcuts.is_empty() {
            for _ in 0..=SHORT_CHAIN {
                if !is_matched(link) {
                    return link;
                }
                link = table.after(link);
            }
            self.shortcuts = (1..=matched.len() as Link).map(|link| table.after(link)).collect();
        }
        while is_matched(link) {
            link = self.shortcuts[link as usize - 1];
        }
        let mut passed = start;
        while passed != link {
            passed = std::mem::replace(&mut self.shortcuts[passed as usize - 1], link);
        }
        link
    }
}
