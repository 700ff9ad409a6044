//! The files with which this node was started, such as its `--config` and its keys. They may hold secrets, and any file can
//! be read as a table of text.

use std::sync::OnceLock;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;

use crate::error::Result;

/// Where each node tells a coordinator its [`urls`], whatever their versions.
pub const PATH: &str = "/internal/own-files";

static FILES: OnceLock<Vec<Address>> = OnceLock::new();

/// Only the first call counts.
pub fn set(files: Vec<Address>) {
    FILES.get_or_init(|| files);
}

/// As they were given. Where a link leads may change, as it does when a key is renewed.
pub fn all() -> &'static [Address] {
    FILES.get().map_or(&[], Vec::as_slice)
}

/// Each file as it was given, and where that leads now. It looks at the disk.
pub fn urls() -> Vec<String> {
    all().iter().flat_map(|file| [file.to_string(), file.real().to_string()]).collect()
}

/// It looks at the disk.
pub fn refuse(file: &Address) -> Result<()> {
    let real = file.real();
    match all().iter().any(|own| own.volume == real.volume && own.real().path == real.path) {
        true => Err(QueryError::new(ErrorCode::PermissionDenied, format!("{file} is a file of the cluster itself"))),
        false => Ok(()),
    }
}
