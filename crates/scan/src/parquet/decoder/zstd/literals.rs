//! The bytes of a block that are not copies of earlier ones (RFC 8878, sections 3.1.1.3.1 and 4.2).

use super::bits::{Backward, PEEKED_BITS, little_endian};
use super::fse::{Code, Table, codes};
use super::{BLOCK_BYTES, SLACK};

/// Of a Huffman code.
const MOST_BITS: usize = 11;
const CODES_PER_PEEK: usize = PEEKED_BITS / MOST_BITS;
const WEIGHTS: [Code; MOST_BITS + 1] = codes(0, [0; _]);

const RAW: u8 = 0;
const REPEATED: u8 = 1;
const WITH_NEW_CODES: u8 = 2;

/// A block's literals as they are stored.
pub struct Section<'a> {
    kind: u8,
    has_four_streams: bool,
    pub count: usize,
    stored: &'a [u8],
}

impl<'a> Section<'a> {
    /// Takes the section off the start of `block`.
    pub fn read(block: &mut &'a [u8]) -> Option<Self> {
        let (kind, format) = (block.first()? % 4, block.first()? / 4 % 4);
        let (header_bytes, shift, bits) = match (kind, format) {
            (RAW | REPEATED, 0 | 2) => (1, 3, 5),
            (RAW | REPEATED, 1) => (2, 4, 12),
            (RAW | REPEATED, _) => (3, 4, 20),
            (_, 0 | 1) => (3, 4, 10),
            (_, 2) => (4, 4, 14),
            _ => (5, 4, 18),
        };
        let sizes = (little_endian(block.split_off(..header_bytes)?) >> shift) as usize;
        let count = Some(sizes % (1 << bits)).filter(|count| *count <= BLOCK_BYTES)?;
        let stored_bytes = match kind {
            RAW => count,
            REPEATED => 1,
            _ => sizes >> bits,
        };
        Some(Self { kind, has_four_streams: format > 0, count, stored: block.split_off(..stored_bytes)? })
    }

    pub fn has_codes(&self) -> bool {
        self.kind >= WITH_NEW_CODES
    }
}

#[derive(Default)]
pub struct Literals {
    buffer: Vec<u8>,
    /// A later block may use them again.
    codes: Option<Box<Codes>>,
}

/// For every value of the next `MOST_BITS` bits, the length of the code that they start with, and its byte.
type Codes = [[u8; 2]; 1 << MOST_BITS];

impl Literals {
    /// Gives the literals, followed by `SLACK` arbitrary bytes.
    #[inline(always)]
    pub fn decode(&mut self, section: &Section) -> Option<&[u8]> {
        let Section { kind, has_four_streams, count, mut stored } = *section;
        self.buffer.resize(self.buffer.len().max(count + SLACK), 0);
        let out = &mut self.buffer[..count];
        if kind == WITH_NEW_CODES {
            fill_codes(self.codes.get_or_insert_with(|| Box::new([[0; 2]; _])), read_weights(&mut stored)?)?;
        }
        match kind {
            RAW => out.copy_from_slice(stored),
            REPEATED => out.fill(stored[0]),
            _ if has_four_streams => decode_four(self.codes.as_ref()?, stored, out)?,
            _ => decode_one(self.codes.as_ref()?, Backward::new(stored)?, out)?,
        }
        Some(&self.buffer[..count + SLACK])
    }
}

/// The weight of each byte but the last that has a code.
fn read_weights(input: &mut &[u8]) -> Option<Vec<u8>> {
    let header = usize::from(*input.split_off_first()?);
    if let Some(count @ 1..) = header.checked_sub(127) {
        let pairs = input.split_off(..count.div_ceil(2))?;
        return Some(pairs.iter().flat_map(|pair| [pair / 16, pair % 16]).take(count).collect());
    }
    let (mut stored, mut table, mut weights) = (input.split_off(..header)?, Table::new(), Vec::with_capacity(256));
    table.read(&mut stored, 6, &WEIGHTS)?;
    let mut bits = Backward::new(stored)?;
    let (mut own, mut other) = (table.state(bits.read(table.log?)), table.state(bits.read(table.log?)));
    while bits.left >= 0 && weights.len() < 255 {
        weights.push(own.base as u8);
        (own, other) = (other, table.state(usize::from(own.next) + bits.read(own.next_bits)));
    }
    weights.push(own.base as u8);
    (2..=255).contains(&weights.len()).then_some(weights)
}

fn fill_codes(codes: &mut Codes, mut weights: Vec<u8>) -> Option<()> {
    // The last weight is the one that brings the total to a power of two.
    let total: usize = weights.iter().map(|weight| 1 << weight >> 1).sum();
    let longest = Some(total.checked_ilog2()? as usize + 1).filter(|bits| *bits <= MOST_BITS)?;
    let rest = Some((1_usize << longest) - total).filter(|rest| rest.is_power_of_two())?;
    weights.push(rest.ilog2() as u8 + 1);
    let (mut starts, width) = ([0; MOST_BITS + 2], |weight: u8| 1 << weight >> 1 << (MOST_BITS - longest));
    weights.iter().for_each(|&weight| starts[usize::from(weight) + 1] += width(weight));
    (1..starts.len()).for_each(|weight| starts[weight] += starts[weight - 1]);
    for (byte, &weight) in weights.iter().enumerate() {
        let start = &mut starts[usize::from(weight)];
        codes[*start..][..width(weight)].fill([longest as u8 + 1 - weight, byte as u8]);
        *start += width(weight);
    }
    weights.contains(&1).then_some(())
}

#[inline(always)]
fn decode_one(codes: &Codes, mut bits: Backward, out: &mut [u8]) -> Option<()> {
    for place in out {
        let [length, byte] = codes[(bits.peek() >> (64 - MOST_BITS)) as usize];
        (*place, bits.left) = (byte, bits.left - isize::from(length));
    }
    (bits.left == 0).then_some(())
}

/// Each code waits for the length of the one before, so the four streams take turns.
#[inline(always)]
fn decode_four(codes: &Codes, mut stored: &[u8], out: &mut [u8]) -> Option<()> {
    let (sizes, each) = (stored.split_off(..6).filter(|_| out.len() >= 6)?, out.len().div_ceil(4));
    let mut stream = |n: usize| Backward::new(stored.split_off(..little_endian(&sizes[2 * n..][..2]) as usize)?);
    let mut streams = [stream(0)?, stream(1)?, stream(2)?, Backward::new(stored)?];
    let (front, back) = out.split_at_mut(2 * each);
    let ((first, second), (third, last)) = (front.split_at_mut(each), back.split_at_mut_checked(each)?);
    let together = last.len() / CODES_PER_PEEK * CODES_PER_PEEK;
    let step = |bits: &mut Backward, out: &mut [u8]| {
        // The lowest bit travels up with each shift, and so counts the bits that were used.
        let mut word = bits.peek() | 1;
        for place in &mut out[..CODES_PER_PEEK] {
            let [length, byte] = codes[(word >> (64 - MOST_BITS)) as usize];
            (*place, word) = (byte, word << (length % 64));
        }
        bits.left -= word.trailing_zeros() as isize;
    };
    for start in (0..together).step_by(CODES_PER_PEEK) {
        step(&mut streams[0], &mut first[start..]);
        step(&mut streams[1], &mut second[start..]);
        step(&mut streams[2], &mut third[start..]);
        step(&mut streams[3], &mut last[start..]);
    }
    let mut rests = streams.into_iter().zip([first, second, third, last]);
    rests.try_for_each(|(bits, out)| decode_one(codes, bits, &mut out[together..]))
}
