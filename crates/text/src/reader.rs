//! Reads the records that begin in one range of a file. Its caller fetches the bytes.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use bytes::Bytes;
use holdfast_tables::text::{Syntax, TextFormat};

use crate::column::Record;
use crate::decompress::{Decompressor, damage};
use crate::fault::{Fault, LineError};
use crate::framing::{self, Guess, Window};
use crate::syntax;

pub const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
/// The text of one batch. It stays in the processor's cache from one pass to the next.
const BLOCK_BYTES: usize = 512 << 10;

/// A column to read.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// Among the format's columns.
    pub position: usize,
    /// False if only some fields of a struct are used, so that one which its type lacks is not missed.
    pub is_whole: bool,
}

pub enum Step {
    /// So many rows, which may be none, with an array for each wanted column.
    Rows(usize, Vec<ArrayRef>),
    /// It needs the bytes from this offset on. That follows those which it has, unless it has to begin again at 0.
    Fetch(u64),
    Done,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Header,
    /// It has begun in the middle of the file.
    Seeking,
    Records,
    /// Its rows have been given, and a fault is known to lie ahead.
    FindingFault,
    Done,
}

pub struct RangeReader {
    format: Arc<TextFormat>,
    record: Record,
    file_bytes: u64,
    /// Offsets in the text. The end is beyond all of them if the range ends with the file.
    range: Range<u64>,
    phase: Phase,
    input: Input,
    header_lines: usize,
}

/// The text that has arrived and is not used yet.
struct Input {
    source: Decompressor,
    /// The offsets of the stored bytes that have arrived.
    fetched: Range<u64>,
    buffer: Vec<u8>,
    used: usize,
    has_ended: bool,
    /// Of the first byte that is not used.
    offset: u64,
    used_lines: u64,
}

impl Input {
    fn new(format: &TextFormat, offset: u64) -> Result<Self, LineError> {
        let source =
            Decompressor::new(format.compression).map_err(|it| Fault::new(0, damage(&it)).locate(&[], 0, 0))?;
        Ok(Self {
            source,
            fetched: offset..offset,
            buffer: Vec::new(),
            used: 0,
            has_ended: false,
            offset,
            used_lines: 0,
        })
    }

    fn window(&self) -> Window<'_> {
        Window { text: &self.buffer[self.used..], is_last: self.has_ended }
    }

    fn consume(&mut self, bytes: usize) {
        self.used_lines += memchr::memchr_iter(b'\n', &self.window().text[..bytes]).count() as u64;
        self.used += bytes;
        self.offset += bytes as u64;
    }

    /// False if that takes more bytes of the file.
    fn extend(&mut self, syntax: &Syntax) -> Result<bool, Fault> {
        self.buffer.drain(..std::mem::take(&mut self.used));
        let before = self.buffer.len();
        let most = if before < BLOCK_BYTES { BLOCK_BYTES - before } else { before };
        let outcome = self.source.append(&mut self.buffer, most);
        self.has_ended = outcome.map_err(|error| Fault::new(self.buffer.len(), damage(&error)))?;
        if framing::has_bare_returns(syntax) {
            framing::swap_line_ends(&mut self.buffer[before..]);
        }
        Ok(self.has_ended || self.buffer.len() > before)
    }

    fn locate(&self, fault: Fault) -> LineError {
        fault.locate(self.window().text, self.used_lines, self.offset)
    }
}

impl RangeReader {
    /// `wanted` are in the order of their positions.
    pub fn new(
        format: Arc<TextFormat>,
        wanted: &[Wanted],
        file_bytes: u64,
        range: Range<u64>,
    ) -> Result<Self, LineError> {
        let start = Self::stored_range(&format, file_bytes, &range).start;
        let phase = match range.start {
            0 => Phase::Header,
            _ if format.is_splittable() => {
                if start == 0 {
                    Phase::Header
                } else {
                    Phase::Seeking
                }
            }
            _ => Phase::Done,
        };
        let end = if range.end < file_bytes && format.is_splittable() { range.end } else { u64::MAX };
        let (record, input) = (Record::of_file(&format, wanted), Input::new(&format, start)?);
        Ok(Self { format, record, file_bytes, range: range.start..end, phase, input, header_lines: 0 })
    }

    /// The bytes that it will ask for, unless its last record is long.
    pub fn stored_range(format: &TextFormat, file_bytes: u64, range: &Range<u64>) -> Range<u64> {
        if !format.is_splittable() {
            return 0..if range.start == 0 { file_bytes } else { 0 };
        }
        let header_bytes =
            if let Syntax::Csv(dialect) = &format.syntax { dialect.header_bytes } else { BYTE_ORDER_MARK.len() as u64 };
        // The byte before the range says whether a record begins with it.
        let start = if range.start <= header_bytes { 0 } else { range.start - 1 };
        start..file_bytes.min(range.end + framing::LOOKAHEAD_BYTES as u64)
    }

    /// The offset from which the lines in its errors are counted.
    pub fn first_byte(&self) -> u64 {
        self.input.fetched.start
    }

    /// Takes the bytes that [`Step::Fetch`] has asked for.
    pub fn push(&mut self, bytes: Bytes) {
        self.input.fetched.end += bytes.len() as u64;
        self.input.source.push(bytes, self.input.fetched.end >= self.file_bytes);
    }

    pub fn step(&mut self) -> Result<Step, LineError> {
        loop {
            let step = match self.phase {
                Phase::Header => Ok(self.skip_header()),
                Phase::Seeking => match self.input.window().guess_quoting(&self.format.syntax) {
                    Some(Guess::Quoted(is_quoted)) => self.skip_partial_record(is_quoted),
                    Some(Guess::Unknown) => {
                        (self.input, self.phase) = (Input::new(&self.format, 0)?, Phase::Header);
                        continue;
                    }
                    None => Ok(None),
                },
                Phase::Records | Phase::FindingFault => self.read_block(),
                Phase::Done => return Ok(Step::Done),
            };
            if let Some(step) = step.map_err(|fault| self.input.locate(fault))? {
                return Ok(step);
            }
            if !self.input.extend(&self.format.syntax).map_err(|fault| self.input.locate(fault))? {
                return Ok(Step::Fetch(self.input.fetched.end));
            }
        }
    }

    /// Like the next two, it gives `None` if it needs more text.
    fn skip_header(&mut self) -> Option<Step> {
        let window = self.input.window();
        let bytes = match &self.format.syntax {
            Syntax::Csv(dialect) => dialect.header_bytes as usize,
            _ if window.text.starts_with(BYTE_ORDER_MARK) => BYTE_ORDER_MARK.len(),
            _ => 0,
        };
        window.has(bytes.max(BYTE_ORDER_MARK.len())).then_some(())?;
        self.input.consume(bytes.min(window.text.len()));
        if let Syntax::Hive(lines) = &self.format.syntax {
            self.header_lines = lines.header_lines;
        }
        self.phase = Phase::Records;
        Some(no_rows())
    }

    fn skip_partial_record(&mut self, is_quoted: bool) -> Result<Option<Step>, Fault> {
        let Some(ends) = self.whole_records(is_quoted, 1, 0)? else { return Ok(None) };
        self.input.consume(ends.first().map_or(0, |end| *end));
        self.phase = Phase::Records;
        Ok(Some(no_rows()))
    }

    fn read_block(&mut self) -> Result<Option<Step>, Fault> {
        let (syntax, offset) = (&self.format.syntax, self.input.offset);
        let is_early = offset < self.range.start;
        let stop = match self.phase {
            Phase::FindingFault => u64::MAX,
            _ => (if is_early { self.range.start } else { self.range.end }).saturating_sub(offset),
        } as usize;
        let footer_lines = if let Syntax::Hive(lines) = syntax { lines.footer_lines } else { 0 };
        let ends = if stop == 0 { Some(Vec::new()) } else { self.whole_records(false, stop, footer_lines)? };
        let Some(ends) = ends else { return Ok(None) };
        let Some(&length) = ends.last() else {
            self.phase = Phase::Done;
            return Ok(Some(Step::Done));
        };
        let (window, gives_rows) = (self.input.window(), self.phase == Phase::Records && !is_early);
        if gives_rows && length >= stop {
            let Some(misleads) = window.misleads_at(syntax, stop - 1) else { return Ok(None) };
            self.phase = if misleads { Phase::FindingFault } else { Phase::Done };
        }
        let skipped = if gives_rows { self.header_lines.min(ends.len()) } else { ends.len() };
        self.header_lines = self.header_lines.saturating_sub(skipped);
        let start = skipped.checked_sub(1).map_or(0, |last| ends[last]);
        let ends_file = window.is_last && length == window.text.len();
        let block = syntax::Block { text: &window.text[..length], start, ends: &ends[skipped..], ends_file };
        let rows = if block.ends.is_empty() { 0 } else { syntax::decode(syntax, &block, &mut self.record)? };
        let arrays = self.record.finish().map_err(|error| Fault::new(0, error.to_string()))?;
        self.input.consume(length);
        Ok(Some(Step::Rows(rows, arrays)))
    }

    /// The ends of about a block of records, without the last `held_back`. Only at the end of the file are there none.
    fn whole_records(&self, is_quoted: bool, stop: usize, held_back: usize) -> Result<Option<Vec<usize>>, Fault> {
        let (syntax, all) = (&self.format.syntax, self.input.window());
        let (mut bytes, limit) = (BLOCK_BYTES, framing::longest_record(syntax));
        while all.has(bytes.min(stop)) {
            let window = all.first(bytes);
            let mut ends = window.record_ends(syntax, is_quoted, stop)?;
            ends.truncate(ends.len().saturating_sub(held_back));
            let is_full = window.text.len() == bytes;
            if window.is_last || ends.last().is_some_and(|end| is_full || *end >= stop) {
                return Ok(Some(ends));
            } else if !is_full {
                break;
            } else if bytes == limit {
                return Err(Fault::new(0, framing::too_long(syntax)));
            }
            bytes = limit.min(2 * bytes);
        }
        Ok(None)
    }
}

fn no_rows() -> Step {
    Step::Rows(0, Vec::new())
}
