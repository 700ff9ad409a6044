//! What is wrong with a file, and where.

use std::fmt::Display;

use holdfast_protocol::QueryError;
use holdfast_tables::error::corrupt;

/// A cause, at a position in some text.
#[derive(Debug)]
pub struct Fault {
    pub at: usize,
    pub cause: String,
}

impl Fault {
    pub fn new(at: usize, cause: impl Into<String>) -> Self {
        Self { at, cause: cause.into() }
    }

    /// `text` is what the position refers to. It follows so many lines, and begins at this offset in its file.
    pub fn locate(self, text: &[u8], lines_before: u64, offset: u64) -> LineError {
        let line = lines_before + memchr::memchr_iter(b'\n', &text[..self.at.min(text.len())]).count() as u64 + 1;
        LineError { line, offset: offset + self.at as u64, cause: self.cause }
    }
}

#[derive(Debug)]
pub struct LineError {
    /// The first line that the reader has seen is 1.
    line: u64,
    offset: u64,
    cause: String,
}

impl LineError {
    /// `lines_before` are those before the reader's first byte, if they have been counted.
    pub fn in_file(self, file: impl Display, lines_before: Option<u64>) -> QueryError {
        let Self { line, offset, cause } = self;
        match lines_before {
            Some(before) => corrupt(file, format!("line {}: {cause}", before + line)),
            None => corrupt(file, format!("the line at byte {offset}: {cause}")),
        }
    }
}

pub fn utf8(text: &[u8]) -> Result<&str, Fault> {
    let cause = "it is not UTF-8; save the file in that encoding";
    simdutf8::compat::from_utf8(text).map_err(|error| Fault::new(error.valid_up_to(), cause))
}
