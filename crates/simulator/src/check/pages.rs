//! A page is durable before it is seen and never changes, and pages have no gap and no repeat.

use holdfast_protocol::{AttemptId, PageAddress, PageLookup, QueryLog, QueryState, codec};

use super::Promise::StablePages;
use super::Violation;
use crate::model::data::{self, Executions};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Page {
    /// The attempt that made it, and which of that attempt's pages it is. The only page of an empty result has none.
    source: Option<(AttemptId, u32)>,
    content: u64,
    last: bool,
}

/// Reads every page that there is by now, those seen before included, and adds the new ones to `seen`.
pub fn read(log: &QueryLog, executions: &Executions, seen: &mut Vec<Page>) -> Result<(), Violation> {
    let id = &log.id;
    for number in 0.. {
        let page = match log.page(number as u64) {
            PageLookup::Ready(address) => fetch(executions, &address)
                .ok_or_else(|| StablePages.broken(format!("page {number} of {id} is published but is nowhere")))?,
            PageLookup::OnlyEmptyPage => Page { source: None, content: 0, last: true },
            PageLookup::Never => return Ok(()),
            PageLookup::NotYet | PageLookup::PastTheEnd => {
                StablePages.requires(number >= seen.len(), || format!("page {number} of {id} has been withdrawn"))?;
                break;
            }
        };
        match seen.get(number) {
            Some(before) => StablePages.requires(*before == page, || format!("page {number} of {id} has changed"))?,
            None => {
                StablePages.requires(follows(seen, &page), || format!("page {number} of {id} is out of place"))?;
                seen.push(page);
            }
        }
    }
    let has_last = seen.last().is_some_and(|page| page.last);
    StablePages.requires(has_last == (log.state() == QueryState::Complete), || format!("{id} has no last page"))
}

fn fetch(executions: &Executions, &PageAddress { segment, index, last }: &PageAddress<'_>) -> Option<Page> {
    let content = match &segment.inline {
        Some(bytes) => codec::decode(bytes).ok()?,
        None => executions.get(segment.output).filter(|execution| execution.stored.is_some())?.value,
    };
    (index < data::page_count(content)).then_some(Page { source: Some((segment.output, index)), content, last })
}

/// A page either continues its task, or starts a new one once the task before is complete.
fn follows(seen: &[Page], page: &Page) -> bool {
    let Some((attempt, index)) = page.source else { return seen.is_empty() };
    let ends_task = |page: &Page| page.source.is_some_and(|(_, index)| index + 1 == data::page_count(page.content));
    let in_place = match (index, seen.last()) {
        (_, Some(before)) if before.last => false,
        (0, before) => {
            let is_new = seen.iter().filter_map(|page| page.source).all(|(earlier, _)| earlier.task != attempt.task);
            is_new && before.is_none_or(ends_task)
        }
        (_, before) => before.is_some_and(|before| before.source == Some((attempt, index - 1))),
    };
    in_place && (!page.last || ends_task(page))
}
