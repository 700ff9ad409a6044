//! The compression of Avro's blocks.

use std::io::Read;

use bytes::Bytes;
use flate2::bufread::DeflateDecoder;
use holdfast_tables::error::Parsed;

/// A few damaged bytes can claim any size. Writers end a block at some tens of kilobytes, or at worst with the file.
const MOST_EXPANDED_BYTES: usize = 256 << 20;
const TOO_LARGE: &str = "a block expands beyond reason";

pub struct Block {
    pub records: usize,
    pub bytes: Bytes,
}

#[derive(Clone, Copy)]
pub enum Codec {
    Null,
    Deflate,
    Snappy,
    Zstandard,
}

impl Codec {
    pub fn named(name: &[u8]) -> Parsed<Self> {
        match name {
            b"null" => Ok(Self::Null),
            b"deflate" => Ok(Self::Deflate),
            b"snappy" => Ok(Self::Snappy),
            b"zstandard" => Ok(Self::Zstandard),
            other => Err(format!("the Avro codec {} is not supported", String::from_utf8_lossy(other)).into()),
        }
    }

    /// Some writers make a block of every record, so the state of a decompressor is made once for all of them.
    pub fn expand(self, blocks: &[Block]) -> Parsed<Vec<Block>> {
        match self {
            Self::Null => expand_each(blocks, |bytes, _| Ok(bytes.to_vec())),
            Self::Snappy => expand_each(blocks, expand_snappy),
            Self::Deflate => {
                let mut decoder = DeflateDecoder::new(&[][..]);
                expand_each(blocks, |bytes, room| {
                    decoder.reset(bytes);
                    read_all(&mut decoder, room)
                })
            }
            Self::Zstandard => {
                let mut context = zstd::zstd_safe::DCtx::create();
                expand_each(blocks, |bytes, room| read_all(zstd::Decoder::with_context(bytes, &mut context), room))
            }
        }
    }
}

fn expand_each<'a>(
    blocks: &'a [Block],
    mut expand: impl FnMut(&'a [u8], usize) -> Parsed<Vec<u8>>,
) -> Parsed<Vec<Block>> {
    let mut room = MOST_EXPANDED_BYTES;
    let expanded = |block: &'a Block| {
        let bytes = expand(&block.bytes, room)?;
        room = room.checked_sub(bytes.len()).ok_or(TOO_LARGE)?;
        Ok(Block { records: block.records, bytes: bytes.into() })
    };
    blocks.iter().map(expanded).collect()
}

/// Stops once it has more than there is room for.
fn read_all(decoder: impl Read, room: usize) -> Parsed<Vec<u8>> {
    let mut bytes = Vec::with_capacity(1 << 10);
    decoder.take(room as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn expand_snappy(block: &[u8], room: usize) -> Parsed<Vec<u8>> {
    let (compressed, expected) = block.split_last_chunk().ok_or("a block has no checksum")?;
    if snap::raw::decompress_len(compressed)? > room {
        return Err(TOO_LARGE.into());
    }
    let bytes = snap::raw::Decoder::new().decompress_vec(compressed)?;
    let mut checksum = flate2::Crc::new();
    checksum.update(&bytes);
    if checksum.sum() == u32::from_be_bytes(*expected) { Ok(bytes) } else { Err("a block fails its checksum".into()) }
}
