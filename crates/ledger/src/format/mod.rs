//! The bytes in the ledger, which every later version must be able to read.
//!
//! A value is one byte that names the format, and then a Protocol Buffers message. The messages are types of their
//! own, apart from those in memory, so that a change to the one cannot change the other unnoticed.
//!
//! To add a field, give it the next free tag and a line in `message!`, and add a sample beside the old ones in
//! `samples.txt`. A reader skips what it does not know, and takes what is absent for zero or empty, so that must
//! mean "as before". Never reuse a tag or a number of `enumeration!`, and never change a field's type.

#[macro_use]
mod mapping;

mod ids;
mod log;
mod plan;
mod profile;
#[cfg(test)]
mod tests;
mod values;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};

use self::mapping::Field;
use crate::LedgerError;

/// Above the first byte of any value of Holdfast 0.1, which had no such mark.
const FORMAT: u8 = 0xf2;
const HIGHEST_FIRST_BYTE_OF_0_1: u8 = 64;

/// What can be a whole value in the ledger.
pub(crate) trait Format: Field<Self::Message> {
    type Message: Message + Default;
}

pub(crate) fn encode<T: Format>(value: &T) -> Bytes {
    let message = value.store();
    let mut bytes = Vec::with_capacity(1 + message.encoded_len());
    bytes.push(FORMAT);
    message.encode(&mut bytes).expect("a vector has room");
    bytes.into()
}

/// For another coordinator. It leaves out what [`crate::shrink`] does.
pub fn encode_ended_log(log: &holdfast_protocol::QueryLog) -> Bytes {
    encode(log)
}

pub fn decode_ended_log(bytes: &[u8]) -> Result<holdfast_protocol::QueryLog, LedgerError> {
    decode(bytes)
}

/// Cuts apart values that were laid end to end. No field of theirs may have a tag over 15, whose key could begin like a value.
pub(crate) fn split_values(mut bytes: Bytes) -> Result<Vec<Bytes>, LedgerError> {
    let mut values = Vec::new();
    while let Some((_, mut rest)) = bytes.split_first() {
        while rest.first().is_some_and(|byte| *byte != FORMAT) {
            let (tag, wire_type) = decode_key(&mut rest)?;
            skip_field(wire_type, tag, &mut rest, DecodeContext::default())?;
        }
        let length = bytes.len() - rest.len();
        values.push(bytes.split_to(length));
    }
    Ok(values)
}

pub(crate) fn decode<T: Format>(bytes: &[u8]) -> Result<T, LedgerError> {
    match bytes.split_first() {
        // From a slice, so that a small field does not keep the whole of a large value in memory.
        Some((&FORMAT, message)) => T::load(T::Message::decode(message)?),
        Some((..=HIGHEST_FIRST_BYTE_OF_0_1, _)) => Err(LedgerError::OldFormat),
        _ => Err(LedgerError::Damaged("it is empty, or in an unknown format".into())),
    }
}
