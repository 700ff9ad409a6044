//! From a file's bytes, as they arrive, to its text. Only as much is decompressed as is asked for.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read};

use bytes::{Buf, Bytes};
use flate2::bufread::MultiGzDecoder;
use holdfast_tables::text::Compression;

/// The bytes that have arrived. A decoder that has used them up gets `WouldBlock`, and goes on when there are more.
#[derive(Default)]
pub struct Arrived {
    chunks: VecDeque<Bytes>,
    is_complete: bool,
}

impl BufRead for Arrived {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        match self.chunks.front() {
            Some(chunk) => Ok(chunk),
            None if self.is_complete => Ok(&[]),
            None => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn consume(&mut self, amount: usize) {
        self.chunks.front_mut().into_iter().for_each(|chunk| chunk.advance(amount));
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
    }
}

impl Read for Arrived {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

pub enum Decompressor {
    Plain(Arrived),
    Gzip(Box<MultiGzDecoder<Arrived>>),
    Zstd(zstd::Decoder<'static, Arrived>),
}

impl Decompressor {
    pub fn new(compression: Option<Compression>) -> io::Result<Self> {
        Ok(match compression {
            None => Self::Plain(Arrived::default()),
            Some(Compression::Gzip) => Self::Gzip(Box::new(MultiGzDecoder::new(Arrived::default()))),
            Some(Compression::Zstd) => Self::Zstd(zstd::Decoder::with_buffer(Arrived::default())?),
        })
    }

    fn arrived(&mut self) -> &mut Arrived {
        match self {
            Self::Plain(arrived) => arrived,
            Self::Gzip(decoder) => decoder.get_mut(),
            Self::Zstd(decoder) => decoder.get_mut(),
        }
    }

    pub fn unused_bytes(&mut self) -> usize {
        self.arrived().chunks.iter().map(Bytes::len).sum()
    }

    pub fn push(&mut self, bytes: Bytes, is_last: bool) {
        let arrived = self.arrived();
        arrived.chunks.extend((!bytes.is_empty()).then_some(bytes));
        arrived.is_complete = is_last;
    }

    /// Appends at most so many bytes, and says whether the text has ended.
    pub fn append(&mut self, text: &mut Vec<u8>, most: usize) -> io::Result<bool> {
        let source: &mut dyn Read = match self {
            Self::Plain(arrived) => arrived,
            Self::Gzip(decoder) => decoder,
            Self::Zstd(decoder) => decoder,
        };
        text.reserve(most);
        match source.take(most as u64).read_to_end(text) {
            Ok(length) => Ok(length < most),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error),
        }
    }
}

pub fn damage(error: &io::Error) -> String {
    format!("the compressed file is damaged or cut short: {error}")
}
