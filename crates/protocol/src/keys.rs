//! Where things live in the store. Every key can be derived from ids alone, so a reader never lists a folder.

use crate::{AttemptId, QueryId};

/// Holds one folder for each query, of saved shuffle outputs. A folder is garbage once its query has ended.
pub const OUTPUTS: &str = "outputs";
/// Holds one folder for each query, of page objects. A folder is garbage once its query has expired.
pub const PAGES: &str = "pages";

pub fn output(query: &QueryId, id: AttemptId) -> String {
    format!("{OUTPUTS}/{query}/{id}")
}

pub fn pages(query: &QueryId, id: AttemptId) -> String {
    format!("{PAGES}/{query}/{id}")
}
