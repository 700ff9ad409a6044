//! Bytes as text and back: UTF-8, hexadecimal, base 32 and base 64.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use data_encoding::{BASE32, BASE64, BASE64URL, Encoding, HEXUPPER, HEXUPPER_PERMISSIVE};
use datafusion::common::Result;

use super::require;
use super::transform::character;
use crate::error::{invalid_value, quoted};
use crate::escaped_text::stored_bytes;
use crate::failure::rules::{never, rarely};
use crate::kernel::Run;
use crate::{Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    let encoders: [(&str, &str, Run); 4] = [
        ("to_hex", "Bytes in hexadecimal.", |call| encode(call, &HEXUPPER)),
        ("to_base32", "Bytes in base 32.", |call| encode(call, &BASE32)),
        ("to_base64", "Bytes in base 64.", |call| encode(call, &BASE64)),
        ("to_base64url", "Bytes in base 64, with the alphabet for URLs.", |call| encode(call, &BASE64URL)),
    ];
    for (name, description, run) in encoders {
        registry.scalar(name, description).fails(rarely).kernel("varbinary -> varchar", run);
    }
    registry.scalar("char2hexint", "The UTF-16 code units of a string, in hexadecimal.").kernel(
        "varchar -> varchar",
        |call| {
            call.map1(|text: &str| Ok(HEXUPPER.encode(&Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes)))))
        },
    );
    let decoders: [(&str, &str, Run); 4] = [
        ("from_hex", "Reads bytes in hexadecimal.", |call| decode(call, Base::Hex)),
        ("from_base32", "Reads bytes in base 32.", |call| decode(call, Base::ThirtyTwo)),
        ("from_base64", "Reads bytes in base 64.", |call| decode(call, Base::SixtyFour)),
        ("from_base64url", "Reads bytes in base 64, with the alphabet for URLs.", |call| decode(call, Base::Url)),
    ];
    for (name, description, run) in decoders {
        registry.scalar(name, description).kernel("varchar -> varbinary", run).kernel("varbinary -> varbinary", run);
    }
    for text in ["varchar(x)", "char(x)"] {
        (registry.scalar("to_utf8", "The bytes of a string.").fails(never))
            .kernel(&format!("{text} -> varbinary"), |call| Ok(as_bytes(&call.array(0)?)));
    }
    (registry.scalar("from_utf8", "The string in bytes. What is not UTF-8 is replaced, by U+FFFD or as given."))
        .kernel("varbinary -> varchar", |call| call.write1(|out, bytes| repair(out, bytes, Some('\u{fffd}'))))
        .kernel("varbinary, bigint -> varchar", |call| {
            call.write2(|out, bytes, code: i64| {
                // Trino refuses a negative one only when it needs it.
                let is_unused = code < 0 && str::from_utf8(bytes).is_ok();
                (!is_unused).then(|| character(code)).transpose().map(|symbol| repair(out, bytes, symbol))
            })
        })
        .kernel("varbinary, varchar -> varchar", |call| {
            call.write2(|out, bytes, symbol: &str| {
                require(symbol.chars().count() <= 1, "the replacement must be one character, or empty")
                    .map(|()| repair(out, bytes, symbol.chars().next()))
            })
        });
}

pub fn as_bytes(texts: &ArrayRef) -> ArrayRef {
    Arc::new(stored_bytes(texts.as_string_view()))
}

fn encode(call: &Invocation, encoding: &Encoding) -> Result<ArrayRef> {
    call.write1(|out, bytes: &[u8]| encoding.encode_append(bytes, out))
}

#[derive(Clone, Copy)]
pub enum Base {
    Hex,
    ThirtyTwo,
    SixtyFour,
    Url,
}

impl Base {
    /// Padding may be left out, and the bits after the last byte need not be zero.
    pub fn decode(self, text: &[u8]) -> Result<Vec<u8>> {
        static LENIENT: LazyLock<[Encoding; 4]> = LazyLock::new(|| {
            [HEXUPPER_PERMISSIVE, BASE32, BASE64, BASE64URL].map(|encoding| {
                let mut rules = encoding.specification();
                (rules.padding, rules.check_trailing_bits) = (None, false);
                rules.encoding().expect("a standard encoding stays valid without padding")
            })
        });
        let padding = text.iter().rev().take_while(|byte| **byte == b'=').count();
        let (name, is_well_padded) = match self {
            Self::Hex => ("hexadecimal", padding == 0),
            Self::ThirtyTwo => ("base 32", true),
            Self::SixtyFour | Self::Url => ("base 64", padding == 0 || (padding <= 2 && text.len().is_multiple_of(4))),
        };
        let bytes = LENIENT[self as usize].decode(&text[..text.len() - padding]).ok().filter(|_| is_well_padded);
        bytes.ok_or_else(|| invalid_value(format!("{} is not {name}", quoted(&String::from_utf8_lossy(text)))))
    }
}

fn decode(call: &Invocation, base: Base) -> Result<ArrayRef> {
    match call.arg_type(0) {
        Type::Varbinary => call.map1(|text: &[u8]| base.decode(text)),
        _ => call.map1(|text: &str| base.decode(text.as_bytes())),
    }
}

/// One replacement stands for a first byte with as many of the following bytes as it announces.
fn repair(out: &mut String, mut bytes: &[u8], replacement: Option<char>) {
    while let Some(chunk) = bytes.utf8_chunks().next() {
        out.push_str(chunk.valid());
        let Some((first, rest)) = bytes[chunk.valid().len()..].split_first() else { break };
        let announced = match first.leading_ones() {
            ones @ 2..=6 => ones as usize - 1,
            _ => 0,
        };
        out.extend(replacement);
        bytes = &rest[rest.iter().take(announced).take_while(|byte| byte.leading_ones() == 1).count()..];
    }
}
