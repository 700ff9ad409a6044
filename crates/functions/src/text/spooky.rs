//! Bob Jenkins' SpookyHash V2, with a seed of zero. No maintained crate has it.

const CONSTANT: u64 = 0xdead_beef_dead_beef;
const BLOCK_BYTES: usize = 96;

/// The first 64 bits.
pub fn spooky_hash(bytes: &[u8]) -> u64 {
    if bytes.len() < 2 * BLOCK_BYTES { short(bytes) } else { long(bytes) }
}

/// Little-endian words, filled up with zeros.
fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let mut words = [0; N];
    bytes.iter().enumerate().for_each(|(at, byte)| words[at / 8] |= u64::from(*byte) << (at % 8 * 8));
    words
}

fn short(bytes: &[u8]) -> u64 {
    let mut h = [0, 0, CONSTANT, CONSTANT];
    let add = |h: &mut [u64; 4], at: usize, bytes: &[u8]| {
        words::<2>(bytes).into_iter().enumerate().for_each(|(n, word)| h[at + n] = h[at + n].wrapping_add(word));
    };
    let (halves, rest) = bytes.as_chunks::<16>();
    for pair in halves.chunks(2) {
        add(&mut h, 2, &pair[0]);
        for (step, turn) in [50, 52, 30, 41, 54, 48, 38, 37, 62, 34, 5, 36].into_iter().enumerate() {
            let at = (step + 2) % 4;
            h[at] = h[at].rotate_left(turn).wrapping_add(h[(at + 1) % 4]);
            h[(at + 2) % 4] ^= h[at];
        }
        add(&mut h, 0, pair.get(1).map_or(&[], |half| half));
    }
    h[3] = h[3].wrapping_add((bytes.len() as u64) << 56);
    let filler = [CONSTANT.to_le_bytes(); 2];
    add(&mut h, 2, if rest.is_empty() { filler.as_flattened() } else { rest });
    for (step, turn) in [15, 52, 26, 51, 28, 9, 47, 54, 32, 25, 63].into_iter().enumerate() {
        let (from, to) = ((step + 2) % 4, (step + 3) % 4);
        h[to] ^= h[from];
        h[from] = h[from].rotate_left(turn);
        h[to] = h[to].wrapping_add(h[from]);
    }
    h[0]
}

fn long(bytes: &[u8]) -> u64 {
    let mut h: [u64; 12] = std::array::from_fn(|at| if at % 3 == 2 { CONSTANT } else { 0 });
    let (blocks, rest) = bytes.as_chunks::<BLOCK_BYTES>();
    for block in blocks {
        let block = words::<12>(block);
        for (at, turn) in [11, 32, 43, 31, 17, 28, 39, 57, 55, 54, 22, 46].into_iter().enumerate() {
            h[at] = h[at].wrapping_add(block[at]);
            h[(at + 2) % 12] ^= h[(at + 10) % 12];
            h[(at + 11) % 12] ^= h[at];
            h[at] = h[at].rotate_left(turn);
            h[(at + 11) % 12] = h[(at + 11) % 12].wrapping_add(h[(at + 1) % 12]);
        }
    }
    let mut last = words::<12>(rest);
    last[11] |= (rest.len() as u64) << 56;
    h.iter_mut().zip(last).for_each(|(state, word)| *state = state.wrapping_add(word));
    for _ in 0..3 {
        for (at, turn) in [44, 15, 34, 21, 38, 33, 10, 13, 38, 53, 42, 54].into_iter().enumerate() {
            h[(at + 11) % 12] = h[(at + 11) % 12].wrapping_add(h[(at + 1) % 12]);
            h[(at + 2) % 12] ^= h[(at + 11) % 12];
            h[(at + 1) % 12] = h[(at + 1) % 12].rotate_left(turn);
        }
    }
    h[0]
}
