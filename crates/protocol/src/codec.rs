//! The binary encoding of messages. It is positional, which only nodes of one engine version can afford.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(#[from] postcard::Error);

pub fn encode<T: Serialize>(value: &T) -> Bytes {
    // Budgets count the length of a plan, so it must keep no spare capacity.
    postcard::to_stdvec(value).expect("plain data always encodes").into_boxed_slice().into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}

#[test]
fn an_encoding_takes_no_more_memory_than_its_length() {
    let encoded = Vec::from(encode(&vec![1_u8; 5000]));
    assert_eq!(encoded.capacity(), encoded.len());
}
