//! As much of Thrift's binary protocol as a client needs. Values describe themselves, so no generated code is needed,
//! and fields that a later server adds are read like any other.

use std::collections::HashMap;
use std::io::{Error, ErrorKind, Result};

use bytes::BufMut;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt};

const VERSION: u32 = 0x8001_0000;
const CALL: u32 = 1;
const REPLY: u32 = 2;
const EXCEPTION: u32 = 3;

const STOP: u8 = 0;
const BOOL: u8 = 2;
const BYTE: u8 = 3;
const DOUBLE: u8 = 4;
const I16: u8 = 6;
const I32: u8 = 8;
const I64: u8 = 10;
const STRING: u8 = 11;
const STRUCT: u8 = 12;
const MAP: u8 = 13;
const SET: u8 = 14;
const LIST: u8 = 15;

const DEEPEST_VALUE: usize = 32;
const LARGEST_REPLY_BYTES: u64 = 256 << 20;

/// Fields by their ids.
pub type Arguments<'a> = &'a [(i16, Argument<'a>)];

pub enum Argument<'a> {
    Short(i16),
    Text(&'a str),
    Texts(&'a [&'a str]),
    Struct(Arguments<'a>),
    Flag(bool),
    Int(i32),
    TextList(&'a [String]),
    Properties(Vec<(&'a String, &'a String)>),
    /// A struct that owns its fields, and a list of such.
    Record(Vec<(i16, Argument<'a>)>),
    Records(Vec<Vec<(i16, Argument<'a>)>>),
}

/// Values of other types are passed over.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Other,
    Number(i64),
    Text(String),
    List(Vec<Value>),
    Map(Vec<(Value, Value)>),
    Struct(Vec<(i16, Value)>),
}

/// A field that is absent reads as empty, whatever its type.
impl Value {
    pub fn get(&self, id: i16) -> Option<&Self> {
        let Self::Struct(fields) = self else { return None };
        fields.iter().find(|(other, _)| *other == id).map(|(_, value)| value)
    }

    pub fn field(&self, id: i16) -> &Self {
        self.get(id).unwrap_or(&Self::Other)
    }

    pub fn text(&self) -> String {
        if let Self::Text(text) = self { text.clone() } else { String::new() }
    }

    pub fn number(&self) -> i64 {
        if let Self::Number(number) = self { *number } else { 0 }
    }

    pub fn items(&self) -> &[Self] {
        if let Self::List(items) = self { items } else { &[] }
    }

    pub fn texts(&self) -> Vec<String> {
        self.items().iter().map(Self::text).collect()
    }

    pub fn properties(&self) -> HashMap<String, String> {
        let Self::Map(pairs) = self else { return HashMap::new() };
        pairs.iter().map(|(name, value)| (name.text(), value.text())).collect()
    }
}

pub fn encode_call(method: &str, arguments: Arguments) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32(VERSION | CALL);
    put_text(&mut bytes, method);
    // A connection has one call at a time, so all may have one number.
    bytes.put_i32(0);
    put_struct(&mut bytes, arguments);
    bytes
}

fn put_struct(bytes: &mut Vec<u8>, fields: Arguments) {
    for (id, value) in fields {
        bytes.put_u8(match value {
            Argument::Short(_) => I16,
            Argument::Text(_) => STRING,
            Argument::Texts(_) | Argument::TextList(_) | Argument::Records(_) => LIST,
            Argument::Struct(_) | Argument::Record(_) => STRUCT,
            Argument::Flag(_) => BOOL,
            Argument::Int(_) => I32,
            Argument::Properties(_) => MAP,
        });
        bytes.put_i16(*id);
        match value {
            Argument::Short(number) => bytes.put_i16(*number),
            Argument::Text(text) => put_text(bytes, text),
            Argument::Texts(texts) => put_list(bytes, &[STRING], texts, |bytes, text| put_text(bytes, text)),
            Argument::TextList(texts) => put_list(bytes, &[STRING], texts, |bytes, text| put_text(bytes, text)),
            Argument::Struct(fields) => put_struct(bytes, fields),
            Argument::Record(fields) => put_struct(bytes, fields),
            Argument::Records(all) => put_list(bytes, &[STRUCT], all, |bytes, fields| put_struct(bytes, fields)),
            Argument::Flag(flag) => bytes.put_u8((*flag).into()),
            Argument::Int(number) => bytes.put_i32(*number),
            Argument::Properties(pairs) => put_list(bytes, &[STRING, STRING], pairs, |bytes, (name, value)| {
                put_text(bytes, name);
                put_text(bytes, value);
            }),
        }
    }
    bytes.put_u8(STOP);
}

/// A map is written like a list, but with the types of its keys and of its values.
fn put_list<T>(bytes: &mut Vec<u8>, types: &[u8], items: &[T], put: impl Fn(&mut Vec<u8>, &T)) {
    bytes.put_slice(types);
    bytes.put_u32(items.len() as u32);
    items.iter().for_each(|item| put(bytes, item));
}

fn put_text(bytes: &mut Vec<u8>, text: &str) {
    bytes.put_u32(text.len() as u32);
    bytes.put_slice(text.as_bytes());
}

/// A struct, whose field 0 is the result. Any other field is an exception that the method declares.
pub async fn read_reply(input: impl AsyncRead + Unpin + Send) -> Result<Value> {
    let input = &mut input.take(LARGEST_REPLY_BYTES);
    let kind = input.read_u32().await?;
    if kind != VERSION | REPLY && kind != VERSION | EXCEPTION {
        return Err(malformed("it does not speak Thrift's binary protocol, unframed and without SASL"));
    }
    let (_method, _number) = (read_text(input).await?, input.read_i32().await?);
    let reply = read(input, STRUCT, DEEPEST_VALUE).await?;
    if kind == VERSION | EXCEPTION { Err(Error::other(reply.field(1).text())) } else { Ok(reply) }
}

fn read(input: &mut (impl AsyncRead + Unpin + Send), kind: u8, depth: usize) -> BoxFuture<'_, Result<Value>> {
    Box::pin(async move {
        let depth = depth.checked_sub(1).ok_or_else(|| malformed("its reply is nested too deeply"))?;
        Ok(match kind {
            BOOL | BYTE => input.read_u8().await.map(|_| Value::Other)?,
            I16 => input.read_i16().await.map(|_| Value::Other)?,
            I32 => Value::Number(input.read_i32().await?.into()),
            I64 => Value::Number(input.read_i64().await?),
            DOUBLE => input.read_i64().await.map(|_| Value::Other)?,
            STRING => Value::Text(read_text(input).await?),
            LIST | SET => {
                let (kind, mut items) = (input.read_u8().await?, Vec::new());
                for _ in 0..input.read_u32().await? {
                    items.push(read(input, kind, depth).await?);
                }
                Value::List(items)
            }
            MAP => {
                let (key, value, mut pairs) = (input.read_u8().await?, input.read_u8().await?, Vec::new());
                for _ in 0..input.read_u32().await? {
                    pairs.push((read(input, key, depth).await?, read(input, value, depth).await?));
                }
                Value::Map(pairs)
            }
            STRUCT => {
                let mut fields = Vec::new();
                while let kind @ 1.. = input.read_u8().await? {
                    fields.push((input.read_i16().await?, read(input, kind, depth).await?));
                }
                Value::Struct(fields)
            }
            _ => return Err(malformed("its reply has a value of an unknown type")),
        })
    })
}

/// Memory is taken as the bytes come, not as their length promises.
async fn read_text(input: &mut (impl AsyncRead + Unpin)) -> Result<String> {
    let (length, mut bytes) = (input.read_u32().await?, Vec::new());
    match input.take(length.into()).read_to_end(&mut bytes).await? == length as usize {
        true => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        false => Err(ErrorKind::UnexpectedEof.into()),
    }
}

fn malformed(reason: &str) -> Error {
    Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or a connection that broke would read as a table with fewer partitions.
    #[tokio::test]
    async fn a_reply_that_is_cut_short_is_an_error() {
        let mut bytes = encode_call("get", &[(0, Argument::Struct(&[(1, Argument::Texts(&["a", "é"]))]))]);
        bytes[3] = REPLY as u8;
        assert_eq!(read_reply(&bytes[..]).await.unwrap().field(0).field(1).texts(), ["a", "é"]);
        for length in 0..bytes.len() {
            assert!(read_reply(&bytes[..length]).await.is_err(), "{length}");
        }
    }
}
