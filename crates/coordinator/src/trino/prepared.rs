//! A prepared statement as the client keeps it. It travels in headers, of which Python reads 64 KiB at most.

use std::io::Read;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use holdfast_net::MAX_BODY_BYTES;

use super::session::encode;

/// No SQL begins so.
const COMPRESSED: &str = "_zstd.";
const LONGEST_PLAIN_BYTES: usize = 48 << 10;

/// It is URL-encoded.
pub fn to_header(sql: &str) -> String {
    let plain = encode(sql);
    if plain.len() <= LONGEST_PLAIN_BYTES {
        return plain;
    }
    let bytes = zstd::encode_all(sql.as_bytes(), 0).expect("it reads from memory, and writes to memory");
    format!("{COMPRESSED}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

/// Takes the value once it is URL-decoded. `None` if it is damaged, or longer than a statement may be.
pub fn from_header(value: String) -> Option<String> {
    let Some(compressed) = value.strip_prefix(COMPRESSED) else { return Some(value) };
    let (bytes, mut sql) = (BASE64_URL_SAFE_NO_PAD.decode(compressed).ok()?, String::new());
    zstd::Decoder::new(&bytes[..]).ok()?.take(MAX_BODY_BYTES as u64 + 1).read_to_string(&mut sql).ok()?;
    (sql.len() <= MAX_BODY_BYTES).then_some(sql)
}

#[cfg(test)]
#[test]
fn a_statement_comes_back_whole_or_not_at_all() {
    let (longest, too_long) = ("?".repeat(MAX_BODY_BYTES), "?".repeat(MAX_BODY_BYTES + 1));
    let header = to_header(&longest);
    assert_eq!(from_header(header[..header.len() - 4].to_owned()), None);
    assert!(from_header(header) == Some(longest));
    assert_eq!(from_header(to_header(&too_long)), None);
}
